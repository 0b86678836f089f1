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

## Ledger time across failovers

An idle leader recorded its ledger time every twentieth of the window, and a successor lost the rest: up to 180 s. It now records it every second.
Each such entry deletes the previous one, so an hour's wait adds one key and not 3,600.

## Results

RESULTS
