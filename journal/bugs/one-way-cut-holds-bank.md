# A bank stayed with an aggregator that it could hear but not reach

**Found by.** A lead of an independent tester (a model), who saw it once.

**How it showed.** A cut of only the bank's uplink stalled a round for 41 s.

**Cause.** Heartbeats kept the connection healthy. An upload ended only after 15 s plus its size at 2 kB/s, which is six
minutes for 705 kB. A lost `Join`, `Decline` or `PrefetchAck` had no timeout. The aggregator's 60 s limit on a stalled
upload also counted whole frames, which a link under 4.4 kB/s never delivers in time.

**Fix.** While an aggregator waits for a bank, it sends its counts of received frames and bytes every 2 s in a WebSocket
pong, which older clients ignore. A bank that has sent more leaves once the counts stand still for 10 s. Pings from the
bank would have spent its budget, and a shorter upload timeout would have ended slow uploads. The stall limit now counts
bytes.

**Test.** The first two tests of `tests/aggregator/test_bank_connections.py`.
