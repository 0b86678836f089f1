# By default the operator can unmask every upload

**This bug is open.**

**Finder.** An independent tester (a model), from the documents.

**Symptom.** A coordinator derives its masking key from `key.pem`, which `provision` writes. An operator that keeps those files, and can read an aggregator's memory, can remove every mask.

**Options, examined on paper only.**

| Option | Verdict |
| --- | --- |
| Each coordinator draws a secret into its state directory | A replaced disk then changes the key, so its banks' pins fail and a stored seal has one holder fewer. A restore from one backup gives all coordinators that one's secret. |
| It draws the secret into its bundle | The systemd unit cannot write there, and existing pins would fail at the upgrade. |
| Either of them, with banks that pin the first keys they see | Each `rekey` would need an action at every bank. |

None of them excludes the operator: it holds the authority, so it can certify three keys of its own, and a bank cannot tell those from three replaced coordinators. Only a bank that gets the
keys from the coordinators' hosts can, which is what `masking.key` and `pinned-keys.toml` are for. The first two options would turn a passive attack into an active one.

**Test.** `tests/privacy/test_known_issues.py`, as an expected failure.
