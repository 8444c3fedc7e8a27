# PL1: a restored site whose disks nobody can compare loses private envelopes without a report (open)

**Found by** the recovery model, in the scenario `purges` with `-walks 40000 -seed 2`. The trace has no purge, and violates invariant 11. The default walks miss it.

**How it showed.** In virtual time, site b is copied, is isolated, creates an envelope, and is taken over. Its machines are restored from the copy. The witness is down, and each node of site a has been wiped in turn,
so no reachable process has the disk counters of site b. After the heal, the list lacks the envelope and is `complete`. It was not run on processes.

**Cause.** After 5 s without a verdict, the peer's agreement alone confirms the group. The disks are then marked as checked, so their proofs change from pending to unrefuted, which needs no confirmation.
With equal logs this is a restore without a trace, like RD1. But it also happens, in most runs, if the peer's mirror proves the log outdated and the group retires.

**Test.** `TestRestoredSiteWithUncomparedDisksClaimsNoCompleteness` has both cases, and is allowed to fail.

**Tried, and undone.**

| Attempt | Result |
| --- | --- |
| Without any verdict, `judgeUnconfirmedState` gives only partial trust. | The model passed 50,000 walks. The nodes still marked their disks as checked, which ended the wait. The model lacks that marking. |
| In addition, `Tracker.MarkChecked` records a lost disk if the verdict is unknown. | The test still failed in 4 of 6 runs. The cause was not found. |

**Left to try.** Keep the proof pending until the history that was never compared has a verdict. Record a lost disk when the peer proves a log outdated.
