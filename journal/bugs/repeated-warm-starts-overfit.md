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

## The remaining drift

Chains of four warm starts from encrypted exports, on eight banks, still lost 0.7% to 10% (six consortia, seeds 102 to 112). The loss grew with every run.

| Change, by itself unless stated | After three warm starts: `disputed-109`, `irregular-110`, `typical-112` |
| --- | --- |
| None | -2.3%, -8.6%, -4.4% |
| Frozen source weights, and the offsets' prior of a cold start | -2.1%, not run, -3.4% |
| Frozen source weights, and a doubled prior on the tables | -2.9%, -6.5%, -3.5% |
| The same without the doubled dense prior | -17.8%, -11.3%, -2.0% |
| The same, and the first step halves the dense matrices | -6.6%, -5.9%, -73%; `irregular` had -74% after two |

So the cause is the dense layers, although the source weights' norm tripled and the effects' doubled. Their prior alone does not regularize enough.
A cold start also depends on stopping early, and every warm start trains on. Fitted rows hold nothing more to gain. The evaluation stage now keeps
the parent, and five such chains ended exactly where they began.

## A warm start with more banks ended below a cold start

The parent had four of eight banks. The columns are `typical-112`, `typical-102`, `disputed-109`, `irregular-110` and `clean-111`. Except for the
first two lines and the last, every positive gain was accepted.

| Start | AP |
| --- | --- |
| Cold | 0.229, 0.191, 0.172, 0.199, 0.166 |
| Warm, under the first acceptance rule | 0.187, 0.152, 0.161, 0.196, 0.138 |
| Warm | 0.214, 0.178, 0.161, 0.196, 0.154 |
| Without the doubled prior, as in the next four lines | 0.214, 0.178, 0.159, 0.205, 0.157 |
| New tables | 0.209, 0.180, 0.159, 0.206, 0.156 |
| New source weights, offsets and noise model | 0.213, 0.178, 0.164, 0.204, 0.156 |
| Half of the parent's encoder and head, plus 0.7 of the random ones | 0.217, 0.186, 0.164, 0.206, 0.157 |
| The random encoder and head | 0.232, 0.193, 0.171, 0.209, 0.161 |
| **The same as a restart in the first step** | 0.233, 0.193, 0.171, 0.208, 0.161 |

The first step restarts if its cohort has 1.25 times the parent's banks. That costs one round. Only a factor of 2 was measured.

**Tried and not adopted: restart whenever the rows were fitted** (commit be659d5). With new source weights too, tables that grew in four
steps reached 0.184 instead of 0.172, against 0.191 cold (one seed). But on unchanged tables, one of five chains accepted a new model with 4.6% less AP, and
3.4% less if the tables restarted too. The held-out noisy labels cannot rank two equally trained models by AP. A run would have to know that its tables changed.

**Then.** The gradient's estimate failed for a parent that is an average of checkpoints: new banks counted as fitted, which cost up to 8% of AP.
A sketch of the fraud labels has replaced it, and now decides the restart: [warm-start-restarts.md](../warm-start-restarts.md). The estimate remains for
a parent without a sketch. `tests/serving/test_retraining.py` has the cases.
