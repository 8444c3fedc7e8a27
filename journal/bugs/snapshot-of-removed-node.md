# CI23: `serafin check` ended with an error when it copied the disk of a node that was being removed

**Found by** a run of `serafin check --seed 898087412` on `10e08a0`, in one of three runs.

**How it showed.** `snapshot b3` failed because two files vanished during the copy. The run ended without its audit.

**Cause.** One series of faults paused b3 for the snapshot, while another finished its decommission. The supervisor resumes a removed node so that it can stop.
The injector ignores a failed command on a removed node, but b3 left the cluster file only a moment later.

**Fix.** After a failed command on a node whose decommission has begun, the injector waits up to 10 s for it to leave.

**Test.** `TestCommandThatFailsWhileItsNodeIsBeingRemovedIsNoError`.

**Cost.** None for the store.
