# One silent connection between replicas stopped commits for a minute

**Found by.** An independent tester (a model), who dropped the packets of single connections, as a firewall does that has lost its state.

**Symptom.** With one follower of three down, the loss of the leader's write connection stopped commits for 61 s. Several such losses stopped them for 334 s.

**Cause.** A transfer has no timeout while the peer answers its polls, and those use another connection. Only the kernel's 60 s ended it, once for each dead connection in the pool.

**Fix.** The kernel probes each connection between replicas every second, and drops it after 5 s or six of its round trips without an acknowledgement (`transport/silence.py`). All idle
connections therefore end at the same time. The probes also keep a firewall's state alive. The tester's script now shows a gap of 5.9 s.

A timeout on the request was rejected: a promise or a staged write may rightly wait for a slow disk, and only the kernel can tell that from lost packets.

**Cost.** Two packets a second on each idle connection. A blob whose receiver reads nothing for 5 s is sent again.

**Test.** `tests/transport/test_silence.py`.
