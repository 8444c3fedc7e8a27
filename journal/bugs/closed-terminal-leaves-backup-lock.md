# GX10: SIGHUP or a closed pipe killed a backup command, which left its lock

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** `backup run` ended by signal 1 or 13 without a message, and each prune then failed until `unlock`.

**Cause.** Only the envelope commands and the nodes handled the two signals.

**Fix.** The backup commands that take a lock share the handling of the envelope commands: SIGHUP interrupts them, and a write to a closed pipe is an error. `--follow` ignores SIGHUP, as a node does. The finder's script passes.

**Rejected on paper.** Handling both in `main`: a command that prints until it is interrupted and ignores write errors would outlast its pipe.

**Tests.** `TestClosedTerminalOrPipeLeavesNoBackupLock`.

**Cost.** A follower outlasts its terminal, and needs SIGTERM or SIGINT.
