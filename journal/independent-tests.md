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

Many of these finds were gaps in, or side effects of, a fix that had passed its own tests. The worst, RE3, deleted data in order to fix a far lesser bug.

The first tester's harness ran again on 88eb61f, once per profile: `ordinary`, `mixed`, `members`, `rollback` and `two-disks`. Its 129,981 operations and 127 faults
showed no loss, fork or stale read. `two-disks` reported uncollected files and 503 for `cursor=now` in the outage. Both fit the costs of RE8, whose `acknowledge-loss` the harness
does not run, and of N20.

## From `fa3a08f` on

The load average was 15 to 540. Reboots were emulated with new boot ids.

| Part, commit | Finds | What held |
| --- | --- | --- |
| Records under faults, against every promise, `fa3a08f` | HS1 to HS6 | 27 histories with 400,242 operations and 682 faults showed no loss, fork or stale read. They include partitions inside a site, one-way routes, frozen disks and power loss that drops unsynced writes. Three had the documented duplicate creates. |
| Recovery and the runbook, with a dead or a full machine, `fa3a08f` | RB1 to RB10 | 90 runs with about 70,000 receipts and 48 power losses showed no backward read, false 404 or wrong bytes. |
| Catch-up on a capped link, and limits, `fa3a08f` | CU1 to CU6 | 12 catch-ups and rebuilds with 40,768 operations and 19 second faults; 15 checks of limits. |
| Fixes to grants, leases and restores, 339ac38 | GR1 to GR6 | 12 histories with 198,312 operations and 309 faults showed no fork or stale read. Three were rolling upgrades with failovers. Five of six duplicate creates were traced to the documented case. |
| Fixes to files and commands, 339ac38 | FS1 to FS4 | About 4,000 uploads and 25,000 downloads under faults; the feed's end over 2,046 receipts. |
| Clients and monitoring, c215fab | CC1 to CC7 | Under Prometheus 2.42, 17 of 24 alert expressions became true under their fault; the others were not triggered. |
| Fixes to members, fences and routes, 52d2399 | MS1, MS2 | Four recoveries with 1,376 envelopes, and four faults of large packets, one run each. |
| Fixes to transfers and reboots, and histories, ff7caa7 | LT1, LT2 | `ordinary`, `mixed`, `members` and `rollback`, with 96,814 operations and 130 faults, had no violation. Two runs of `two-disks` had the documented repeats of feed events, and one had uncollected files until `acknowledge-loss`. |

`serafin check` ran 15 seeds from 3960484066 on ff7caa7, with 2,748,787 operations and 1,094 faults. Three of them shared the machine with a cluster of 2 x 40 nodes,
and two of them failed: CI16, CI17 and 41 `single_site` answers without an outage. That large run proves nothing: its proxy exhausted the limit of 20,000 descriptors, and most requests got 503.

GR1, GR2, GR6, MS1, LT1 and LT2 were caused by fixes that had passed their own tests.

### Leads

- Not attacked on processes: stopped clocks (U4, LE1, LE2), N8, FE5, CM1, K27, RB4, RB6 to RB9, MB1, MB2, HS4 to HS6, FS1, FS3, FS4, CC2, CC4, CC6, CC7, FS2, RO1, CC3, MS1, MS2, LT1, LT2 and CI16.
- Two of five files that were accepted as lost were readable after a restart. Either `files_lost` can count an intact file, or the script missed copies.
- Snapshots that predate the replacement of all machines may be unusable since RB1, and a removed node's disk cannot be merged. [A procedure](bug-restore-reverts-members.md) restores them.
- `declare-destroyed` and `site recover` carried no deadline between nodes: [DR3](bug-late-recovery-at-paused-node.md).
- An exhausted and a dead node may block under a tenth of a large site's shards without end.
- A site that restarts while the file channel is held answered `starting` for 120 s, and a large upload then gets its 503 after 5.8 s.
- A catch-up without progress for 60 s counts a file twice in `files_owed`.
- `TestStepsOfThePeerStopNoNodeOfAFullSite` failed once with 0 free bytes. At a load average of 540, 18 tests of `blob`, `sitemap`, the contract and the membership failed, mostly by timeouts. None of these was traced.
