# Independent tests of the fixes

Each tester was a model that had written none of the code. It got the promises and the known bugs, and showed each find on unchanged processes, with a control.
All shared one 32-core machine at a load average of 20 to 700, so nothing here tests a time limit. [The list of bugs](bugs.md) has the finds.

| Part | Finds | What held |
| --- | --- | --- |
| Records under load and faults, against every promise | HI1 to HI3 | 45 runs from 6375e6b to 5921ca7, with 1,017,034 operations and 1,022 faults, lost no `two_site` write and forked nothing. Nine runs with two lost disks and `site recover` lost only writes that no surviving disk held; `05315de` also loses those that a disk held. Of 512 violations, 366 were N20, 143 one untraced takeover of 13 s under overload, 1 uncollected files, and 2 errors of the checker. |
| Recovery and upgrade | RE1 to RE6 | Data of `05315de` opened whole. 15 rolling upgrades under load, with site faults while versions were mixed, lost nothing. One untraced fork followed a power loss with operator commands. |
| Clients and HTTP API | CL1 to CL12 | N11, N24, N26, N32, N34, N35 and `verify` of K43. 36 bulk sends of 8,000 rows under site faults made one envelope per row. |
| Fixes to files, declarations and keys | FI1 to FI4 | K11, K24, K42, K47, N3, N10 and N22, mostly in one or two runs. In 1 of 7 runs an upload answered 404 inside its grace period, which did not repeat. |
| Fixes to fences, recovery and the feed | FE1 to FE4, FE6 | N2, N4, N5, N16, K20 and K23, mostly in one run. The scripts of RE2 and RE4 to RE6 pass. |

No tester has attacked the other fixes yet, among them those of crashes, transfers, the catch-up, the failure detector and RE7.

Many of these finds were gaps in, or side effects of, a fix that had passed its own tests. The worst, RE3, deleted data in order to fix a far lesser bug.

The first tester's harness ran again on 88eb61f, once per profile: `ordinary`, `mixed`, `members`, `rollback` and `two-disks`. Its 129,981 operations and 127 faults
showed no loss, fork or stale read. `two-disks` reported uncollected files and 503 for `cursor=now` in the outage. Both fit the costs of RE8, whose `acknowledge-loss` the harness
does not run, and of N20.
