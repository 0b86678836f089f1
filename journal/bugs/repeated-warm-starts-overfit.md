# Repeated warm starts on the same rows lost quality

**Found by.** An independent tester of the model's quality (a model).

**How it showed.** Three successive warm starts on the same tables of 12 banks lost 11-21% of the average precision (AP).

**Causes.**

- The category tables of a plain export stay frozen, and the prior reached only what the new run added. So the prior was centred on
  the export, and every run counted the same labels again. The norm of `effects` went from 3.3 to 5.2 and 7.0.
- The dense layers rely on the horizon as well as on their prior, and every warm start began a new horizon. This also affected
  encrypted exports.

**Fix.** The first step estimates `row_overlap`, from 0 to 1. On fitted rows, scaling the encoder up lowers the loss; on new rows
it does not. In units of the initial prior's slope, four seeds gave 1.5 to 2.1 on the same banks and -5.0 to 0.1 on others; the
test's new banks give 0.35. The estimate is proportional to the census, whose secret factors once raised that to 0.63.
The dense prior is multiplied by `1 + row_overlap`. The frozen tables decay like a rare row under the
prior, to the power `row_overlap`. That is one public factor for all rows: uploading the prior's gradient would identify each row.
Cold starts and stored runs lack both new scalars, and train as before.

The tester's chain now gives 0.113, 0.116, 0.114 and 0.112. On six banks of seed 902, five warm starts from 0.172 end at 0.173
instead of 0.155. Three from encrypted exports of seed 903 go from 0.171 to 0.173.

**Failed attempts.** Unless stated, on seed 901 with an exact census, two warm starts after 0.117:

- The decay alone gave 0.105, and with faster adaptation of the dense precisions 0.106.
- Counting the tables' passes over all runs gave 0.126 against 0.127 (eight banks of seed 903, three warm starts after 0.144).
- Applying both parts of the fix to every warm start removed its gain on new banks. Over three seeds, the mean AP was 0.149, as
  for a cold start, against 0.154 before.

**Cost.** On the same rows, a chain levels off at the optimum of the doubled prior. With an exact census, that was 1% above to 6%
below the cold start. Partly new rows can count as fitted: six fitted banks among twelve gave an overlap of 1. Consortia of more
than 12 banks were not measured.

**Test.** `tests/serving/test_repeated_warm_starts.py`. Without the fix, the bound on `effects` fails; the AP check alone can pass.
