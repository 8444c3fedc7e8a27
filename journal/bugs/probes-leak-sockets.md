# Probes used up the descriptors (N30)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** With a silent site of 10 nodes, `feed --follow` opened 11.5 sockets per second, and exited after 88 s.

**Cause.** net/http does not cancel a dial with its request, and neither transport had a dial timeout.

**Fix.** A node has at most one outstanding probe, which waits for its own dial, so this holds for a caller's transport too. Both transports have timeouts for
the dial and the handshake. The client no longer dials several times in parallel.

**Tests.** `TestSilentNodeHasAtMostOneProbeConnection`. Each fails without the fix.

**Rerun.** `probe_sockets_accumulate.py` passes with at most 27 descriptors in 140 s.

**Cost.** A lost SYN costs a second, as in `05315de`.
