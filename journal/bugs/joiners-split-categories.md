# Joiners and direction controls made two categories of one

**Found by.** An independent tester of table values (a model), as a lead.

**Symptom.** `Shop` with U+200C or U+200D was another category than `Shop`, although docs/data.md says that zero-width
characters are removed. So was a value inside U+202A and U+202C.

**Cause.** The list of removed characters had six entries.

**Fix.** `remove_format_characters` removes the rest, in the current spelling only: models of e486f15 were trained with
them. A first version used `\p{Cf}`, but that set depends on the Unicode tables of Arrow's build, and banks must agree
on every hash.

**Test.** `test_format_characters_are_removed_except_for_stored_models`.
