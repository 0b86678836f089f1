# An extended run was promoted on a comparison of its networks alone

**Finder.** The developers, by reading the code.

**Symptom.** None on real tables. No figure that decided on an extension's version could show a damaged correction, or trees that no longer suit the network.

**Cause.** Raising `rounds.count` gives a second version. Its promotion read the comparison with the parent, which precedes the correction and omits the trees.

**Fix.** That comparison stores the complete earlier version. A last step scores it against the complete new one, exactly like a baseline, and only that result decides.
The run's baseline could not take its place: if the first version was rejected, the second must still be compared with the baseline.

**Cost.** One of the extension's rounds. Runs that an earlier release began keep the old rule, so that their merges can be repeated.

**Left as it is.** The version that completes an interim one gets no such step, because it would add a round to every first run. Its network, its correction and its trees have each passed their own test.

**Tests.** `test_extension_that_damages_the_correction_is_found_worse_than_the_earlier_version`, `test_only_the_complete_versions_decide_on_an_extension`.
