# GV13: after a hung mount, no replacement worked until the nodes restarted

**Found by** an independent tester of the archive, a model.

**Symptom.** After 140 s of blocked system calls, `archive attach --replace` succeeded, but the new directory stayed empty.

**Cause.** Each blocked check of `identity` kept one of the node's 32 slots for good.

**Fix.** A request gives up its slot at its timeout. `sitearchive.RunRequest` counts those that still run per store, and refuses more at 1,024. Each blocked check delays the next by a second, so the checks alone reach that after six days. Cleanup uses the same function.

**Rejected or failed.** Slots per location. They would not recover if the same path is mounted again while the old calls stay blocked.

**Tests.** `TestHungArchiveBlocksNeitherItsReplacementNorItsReturn`.

**The finder's script.** The new archive has 24 of 24 bundles.

**Cost.** After a day of blocked calls that never return, a node needs up to seven minutes to notice a new mount at the same path.
