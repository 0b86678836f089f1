# Fixed groups in the leader's selection

A regression of many masked sums on their cohort lists recovers single banks, unless banks are selected in fixed groups ([masking.md](masking.md)).

## Choices

| question | choice | rejected |
| --- | --- | --- |
| Where groups come from | Stored once for the deployment, and only extended | A hash of the sorted names regroups all banks at each join. A hash of one name gives groups of one. |
| Other cohort sizes | Halves and quarters of the stored groups | Groups of another size for each run: their intersections are single banks. |
| Cohorts under 15 | No groups | Groups of three would change the requested cohort by over 10%. |
| How many groups | By their available banks, to the nearest group, and upwards for the quorum | By their full size, as first written: with half the banks absent it selects half a cohort. |
| Top-up | First the missing members of the selected groups | Only new groups, as first written: with all groups selected, a bank that connects late could never complete the quorum. |
| Incomplete groups | Sealed | At 30% dropout, 1% of the groups of 12 are complete. |

So dropouts, stragglers, slow banks and banks that are busy with another run still appear singly in the lists.

## Sealing only complete parts of a group

I tried this in the attack of `benchmarks.privacy.sum_regression`, not in the leader: a seal keeps only the complete triples or sextets of each group, unless they lack the quorum. The figures are median error
factors of the fraud count from the effects table, for `typical-0-240`, 150 sums a run and one seed. Without uploads the factor is 2.83, so the goal is 2.55. Each cell has one run, 30 runs, and the banks in a sum.

| dropout | all uploads, as built | complete triples | complete sextets |
| --- | --- | --- | --- |
| None | 2.81, 2.81, 61 | | |
| 2% | 2.81, 1.79, 59 | 2.81, 2.31, 57 | 2.81, 2.81, 54 |
| 5% | 2.81, 1.59, 58 | 2.28, 2.66, 52 | 2.81, 1.96, 47 |
| 30% | 2.05, 1.43, 59 | 1.91, 1.44, 54 | 2.05, 1.47, 59 |

Groups meet the goal for one run with little dropout. Over 30 runs, even 2% undoes them. Complete parts help there, but no size meets the goal at both 2% and 5%, and none helps at 30%. The figures are noisy: triples
look worse for one run than for 30. They would also discard 4 to 18% of the uploads, and most rounds would need a pulled sum, which is another round trip. So it is not built.

## Secret weights

A bank could multiply all its uploads by one secret, log-normal factor, which no number of sums averages out. I compared that with complete parts in the model of
`tests/privacy/test_sum_regression.py`: one number for each bank, 30 runs, and the means of three seeds. Its noise is set so that it leaks about as much as the recorded uploads above.
Each cell has the error factor relative to that without uploads, where the goal is 0.9, and the effective share of the uploads that a sum keeps.

| design | 5% absent | 15% absent |
| --- | --- | --- |
| As built | 0.68, 100% | 0.59, 100% |
| Secret factors with a deviation of 1 in the logarithm | 0.78, 37% | 0.75, 37% |
| The same with 2 | 0.97, 7% | 0.94, 7% |
| Complete triples, without regard to the quorum | 0.91, 90% | 0.90, 72% |
| Complete quadruples, likewise | 0.97, 86% | 0.96, 61% |

Secret factors discard nearly all the data before they hide enough. Complete parts are the only design that comes near, and they did worse against the recorded uploads.
On the reference network 15% of the computed payloads came too late, and there they would discard another 28 to 39%. I did not measure what that costs in average precision, and built neither.

## Repeated statistics

Two rounds of an evaluation sum nearly the same values, so their difference is the sum of the banks that are in only one of them. Requiring the same cohort
would stall the second round for one absent bank. The leader instead leaves out up to two more banks, so that the lists are equal or differ in at least three.
It does not go below the quorum for that, so a consortium of three or four banks is not protected. The rule compares consecutive rounds only.

## Cost

`python -m benchmarks.round_simulation` with the cases `groups`, `groups_dropout` and `groups_slow_banks`: 600 banks on the simulated reference network, in virtual
seconds, and the worst of three seeds. Each cell is without and with groups.

| case | round, p50 | p99 | banks a round |
| --- | --- | --- | --- |
| Healthy | 0.416, 0.439 | 0.48, 0.55 | 60.1, 59.4 |
| 30% dropout | 0.508, 0.519 | 0.95, 1.10 | 59.9, 64.3 |
| 10% slow banks | 0.434, 0.475 | 0.66, 0.73 | 61.2, 62.8 |

Groups cost 11 to 41 ms of a round; I did not find where.

The effect of groups on the model's quality is not measured here.
