# HE4: repeats with inline files kept a purged document

**Found by** an independent tester of the fixes of erasure and the clients, a model. Release 0.3 has it too; the fix of GE10 covered only references.

**Symptom.** `serafin send` was repeated after the purge, and got 410. The document stayed on all disks and was served, while the erasure was reported.

**Cause.** The parts were stored, which restarts their grace period, before the node asked the shard.

**Fix.** A node that has answered 410 for the envelope asks the shard before it stores a part. Each node's first repeat still restarts the grace period once.

**Test.** `TestRefusedInlineFilesDoNotDelayTheErasure`. The finder's script passes.
