# Tests that timed out at a load average of 300 or more

Each had failed once, and its log was lost. A model ran them on two cores beside busy loops and other clusters, while the machine's load average was 150 to 760 and its disk was often saturated.
No limit of a test was changed, so they can still time out at such a load. The longer timeouts below are those of a throwaway build.

## `TestCrashesDuringMovesLoseNothing` waited for the disks of a4

Three starved runs, two of them with random pauses of site b, did not repeat that wait. They reached the 2 minutes of the `decommission` command, which also cover all the crashes.
Three runs with a longer timeout and random pauses of site b completed the removal. Their only violations were `single_site` answers and handoffs, for pauses that the recorder did not know of.

With site b paused for 3.5 s just before `kill a`, 3 of 3 runs did not recover within 50 s. One waited for the disks of a4, and two reported `shard_in_doubt`.
Site a had been alone, restarted, and then lost a disk. The [guarantees](../docs/guarantees.md) allow the wait in that case, since the lost disk may have had steps that the others have forgotten.
After `serafin site recover a` all three completed, and the checker found no loss and no wrong answer. A starved site b can have the effect of that pause, which is the likely cause of the first failure.

## `TestAcknowledgedFilesSurviveRandomFaults` reached its 60 s

It repeated beside ten busy loops and a cluster, once before the first fault. The two sizes need about 9 s of CPU together. With a longer timeout on two shared cores they passed after 132 and 185 s.

## The decommission tests of `test/recovery`

Beside ten busy loops, 13 runs passed. With the disk saturated, every run reached the 2 minutes of `removeHolder`. In the five logs that were read, a4 had started and was still moving its replicas
to the quarantine, at 3 to 12 s each. With a longer timeout none hung, and one showed [EA2](bugs/removal-under-overload.md).
