# Z24: a stale clone of a node makes the original exit

**Found by** a model, in `04f48ff`.

**Symptom.** An old copy of a node starts beside the original. The clone finds that it is behind, but the original stops, and says that it was restored with its memory.

**Cause.** The observers record the clone's start as a later run of the node. That is also the evidence of [a restore with memory](restore-without-evidence.md).

**Fix, if the clone reaches the original.** Before a node listens, it dials its own address, by its topology and by its cached site map. If a process with its certificate completes the handshake, the node exits with `node a1 is already running at ...`.
No observer has then heard the clone, and it has cast no vote. The rules that detect a restore with memory are unchanged.

**Test.** `TestStaleCloneRefusesToStartBesideTheOriginal` starts a copy of a node's directories on other ports, and then also with another address in its topology. Without the fix, the original exits.

**Cost.** One dial per start, or two for a node whose address has changed. A start is delayed by 500 ms for each address that drops its packets.

**Open.** The original still stops if it does not answer the clone within 500 ms, or if the clone has taken its address. So it does if the clone knows neither address of the original.

Ignoring a later run that started behind was rejected on paper. A node can restart on an old disk, catch up and vote, and then be restored with its earlier memory. The observers see the same runs and counters.
Ignoring only a run without writes would pass the test below, but not help with a clone that writes to its replicas.

**Test** of the rest, expected to fail. `TestStaleCloneDoesNotStopTheOriginal` runs two trackers against one witness.
