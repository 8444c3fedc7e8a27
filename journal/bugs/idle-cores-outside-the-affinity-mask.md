# PG1: a node counted cores that it may not use as idle

**Found by** a developer, a model, in the work on [GT9](idle-nodes-never-become-ready.md).

**Symptom.** Nodes on three saturated cores of 32 kept probing each other's speed, with 5,000 to 7,000 messages per second. The throttle of background work reads the same times.

**Cause.** The utilization was that of the whole machine, also for a process that `taskset`, a cpuset or systemd's `CPUAffinity` confines.

**Fix.** It covers the cores of the affinity mask.

**Test.** `TestCPUTimesOmitCoresOutsideTheAffinityMask`.

**Cost.** A catch-up on such cores slows down once they are 60% busy, as it does on a machine of that size. That was not measured.
