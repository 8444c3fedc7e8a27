# JF3: a suspended machine took a late write for a new upload

**Found by** a developer, a model, who tried what the fix of [GF10](late-write-revives-deleted-file.md) had left open. It was shown with a simulated clock, not on a suspended machine.

**Symptom.** A node accepted writes directly after its agreed time had advanced by a grace period and its monotonic clock had not. A write from before the suspension would count as a new upload.

**Cause.** The check for a stall read only the monotonic clock.

**Fix.** It also reads the agreed time, which includes the boot clock. If a hypervisor stops all clocks, the copy is stored before the next comparison of clocks, so its real age includes the suspension.

**Test.** `TestNodeRefusesWritesJustAfterALongSuspension`.

**Cost.** One system call per stored file. If the agreed time jumps forward by half of the grace period, nodes store no file for 2 s.
