# Health as progress, for aggregators and rounds

## Problem

8a9433c knew two states of an aggregator: it reports, or it does not. A slow root made every round seven times as long, a full disk looked
healthy, and a failed sum of a leaf suspended the root. Fixed waits of 1 to 15 s would each dominate a run of half-second rounds.

## Compare with peers, not with a constant

An absolute limit raises false alarms when all servers are slow. Both new rules compare an aggregator with the best other one.

- **Lag.** Each report echoes the clock of the latest directive. An aggregator that still reports but no longer hears the leader falls behind
  the others, and is left out after 0.6 s.
- **Lateness.** The time until half of an aggregator's banks have delivered, plus its batch's time in transit. The time of its *last* upload would
  blame it for one slow bank.

My first limit, 1.5 times the best plus 0.15 s, missed a leaf whose link was ten times slower: the simulated round stayed at 0.748 s, 1.58 times
the normal one. A tighter constant would not suit three banks a leaf. The factor is now 1.2 + 1/√n for n banks. The same leaf is suspended, and the
fault costs 0.95 s in all.

On 66 machines that rule then suspended a healthy leaf. After a partition it had 55 banks of the cohort and its peer 5, so it was later by load alone, and moving
its banks cost a 4.8 s round. Peers are now compared only if they have at least 60% of the load. Deciding after two late rounds instead of three raised a false alarm
in round 3 of a saturated local run, so it is three again, and a leader's first rounds do not count.

The same trials showed that a top-up to a whole cohort is harmful. Each new bank first downloads 1.5 MB, the uploads queued behind that, and the leader topped up
three times, to 130 banks. A late top-up now aims at 1.25 quorums, away from the aggregator whose banks are late.

A failed sum with children says nothing about where it failed. Passing the culprit's name up would not work once a response has begun. The leader
instead stops relaying through that aggregator, and the direct requests that follow show the culprit.

## Slow banks

A bank that is ten times slower needs 1 to 2 s, no round may take over three times 0.47 s, and no contribution may move to another round. In
simulation, extended rounds merged nearly all banks that were five times slower, and none of 60 that were ten times slower. Waiting cannot solve that.
The directive therefore says how long an assignment may take, and such a bank trains on fewer rows.

With that, long waits gain little. An extended round first waited for up to 2.2 typical rounds, which on 66 machines made every eighth round take 1.0 to 1.6 s
for a few banks on slow machines. It now waits for twice the time to the quorum.

That merged none of 60 real banks with a tenth of a CPU: their fixed costs, which the simulation lacks, keep an assignment at 1.2 to 1.6 s. So the limit is 4.5 times the time to the quorum
while a quarter of a cohort needs it. Only a scenario test covers this rule so far.

## Ledger time across failovers

An idle leader recorded its ledger time every twentieth of the window, and a successor lost the rest: up to 180 s. It now records it every second.
Each such entry deletes the previous one, so an hour's wait adds one key and not 3,600.

## Results

Virtual time, 600 banks, the worst of three seeds (`benchmarks.round_simulation --rounds 70`). The model has the links and the banks' shared cores. It lacks the servers'
CPU time, handshakes and first downloads, and on real machines those made a paused or slow leaf cost over 4 s before the smaller top-ups. So it compares rules, and is no forecast.

| case | round p50, s | p99 | the fault's cost, s |
| --- | --- | --- | --- |
| Healthy | 0.421 | 0.516 | |
| Healthy, 1,000 banks | 0.409 | 0.488 | |
| Healthy, 2,000 rounds (one seed; no suspension) | 0.412 | 0.502 | |
| 30% drop out silently | 0.505 | 0.677 | |
| 10% are ten times slower (one seed, 150 rounds; all were merged) | 0.420 | 0.585 | |
| An aggregator is killed, or out of disk | 0.433 | 0.534 | 0.35 |
| Paused, or cut off in any direction | 0.427 | 0.741 | 0.77 |
| Its link is ten times slower | 0.554 | 0.788 | 1.00 |
| A region is cut off | 0.427 | 0.744 | 0.64 |

With real processes, nine banks and emulated links, the worst of three trials cost 0.03 s for a killed leaf, 0.56 s for a paused one, 2.29 and 0.99 s for a cut inbound and outbound,
0.42 s for a tenth of a CPU, 0.15 s for a tenth of the link, and 3.52 s for a region. Rounds during a fault took at most 1.19 times as long, except for 1.62 in one outbound trial. In that one
the banks' own computation had slowed down on the shared machine.
