# An unauthenticated connection could hold 2 MB for 20 s

**Found by.** The developers, when they [widened the receive window](../round-delivery.md).

**Cause.** A connection that waits for its handshake is not read, and inherits the listener's receive buffer.

**Fix.** The queue sets its low-water mark to 16 kB, and closes it once it becomes readable. A real client sends only a ClientHello before the answer. A waiting connection thus holds at most 16 kB for longer than an iteration of the event loop;
before the wider window it could hold 128 kB. One whose peer has left is now also closed at once.

**What was rejected.** A small `SO_RCVBUF` until the handshake ends, because that turns the socket's autotuning off. It was not measured.

**What remains.** Segments behind a gap in the sequence do not make a socket readable. They need raw packets, and only the kernel's `tcp_mem` bounds them, as it does the connections that are not accepted yet.

**Test.** `test_waiting_connection_that_sends_more_than_a_hello_is_closed`.
