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

## From `f9a87ee` on

The load average was 30 to 700. Reboots were emulated, and most clusters of the tests of files and procedures ran on tmpfs.

| Part, commit | Finds | What held |
| --- | --- | --- |
| Records under faults, against every promise, `f9a87ee` | HT1 to HT6 | 17 histories with 324,701 operations and 413 faults had no unexplained violation. Five more were discarded for errors of the harness. |
| Recovery and the operator's tools, `f9a87ee` | OT1 to OT7 | 18 histories with 247 procedures and faults and about 359,000 requests, including upgrades from both releases. |
| HTTP API, Go client and CLI, `f9a87ee` | AT1 to AT7 | 75,195 receipts through lossy relays with 43 faults; 70 forms of CSV files; the CLI and server of `05315de` in each pairing. |
| Fixes to cold starts, the feed and CSV, b9c9264 | TA1 to TA4 | 27 site crashes with 24,448 receipts, and 2,387 pages of long polls. |
| Fixes to files, restores and clocks, b7ec121 | TB1 to TB6 | Five histories of uploads and purges with 52,000 requests and 87 faults. |
| Fixes to creates and the link, and histories, a33b8e0 | TC1 to TC3 | 15 histories of all five profiles, with 306,999 operations and 272 faults, had no loss, fork or stale read. |
| Fixes to the merge, d570d8c and 32146bf | TD1 to TD4 | On 32146bf, 14 directed runs with 336 seals. |
| Fixes to tombstones and removals, 68f901f | TE1, TE2 | Three histories with 32,700 requests and 52 faults gave no false 404 or 422. |
| The fixes of TE1 and TC1, c85d772 | TF1 to TF4 | Replacements, rebuilds and an upgrade with dead nodes, and four resumed bulk sends, once each. |

TA1, TD1, TD2, TB1, TB4, TB6, TC1, TC3, TF3, TF4 and a part of TB5 were caused by fixes that had passed their own tests. The first three lost data.

`serafin check` ran 20 seeds from 2850011653 on 8906512, four at a time for 16 min: 1,996,589 operations, 2,084 faults and no violation. The faults include partitions inside a site and emulated power loss.
One seed with 2 x 40 nodes on c85d772 had 45,863 operations, 38 faults and no violation. It overloaded the machine: 56% of its requests got 503 or no answer, and 309 missed a time limit.

The first testers' 114 scripts ran on 9a00b5e at a load average of up to 300: 106 passed, 1 failed and 7 did not finish. The failure, a catch-up of over 90 s, took 72 s in a second run.
All seven assume behavior that a fix has changed. Copies with these changes pass on a4073fe:

| Script | Change |
| --- | --- |
| `partial_files_left` | Waits for the open descriptor of the upload |
| `log-files-deleted` | Accepts a timeout of `safe-to-stop` |
| `declare-destroyed-omits` | Finds the deleted envelopes by reading them |
| `decommission-drops` | Waits until all seven nodes have joined, and requires 200 |
| `fenced-site-cannot-resume` | Accepts exit status 1 of the revocation |
| `stalled-disk-revocation` | Accepts that the hung node gives no JSON |
| `wal-bit-flip` | Allows 10 s instead of 5 s. A started node gives no verdict on a dead peer site for 5 s, so the shards serve after about 6 s. |

## From `e7c7479` on

The load average was 50 to 680 for the first three rows, 10 to 130 for the next four, and up to 880 for the next three. Their scripts were not kept.

| Part, commit | Finds | What held |
| --- | --- | --- |
| Records under faults, against every promise, `e7c7479` | HU1 to HU5 | 77 histories of all five profiles, with 1.93 million operations, about 1,470 faults, 189 recoveries and 11 resolved forks, had no loss, stale read or second seal. One of two duplicate creates was not traced. |
| Recovery and the operator's tools, `e7c7479` | OU1 to OU6 | 34 histories with 407 procedures and about 66,000 receipts lost nothing. They include 16 upgrades, 24 restores of both sites, 16 declarations and a full witness disk. Five more did not finish. |
| HTTP API, Go client, CLI and alerts, `e7c7479` | AU1 to AU10 | Nine histories with 253,270 envelopes and 187 faults; 48 interrupted bulk sends, 134 forms of CSV files and 19 scenarios for alerts. |
| Records under faults, against every promise, `64c2c3d` | HV1, HV2 | 21 histories with 328,424 operations and 422 faults had no loss or backward read. They cover the five profiles, partitions inside a site, power loss and an upgrade from `e7c7479`. Five histories were flagged, and none was confirmed as a bug. |
| Recovery and upgrades, `64c2c3d` | TH1, TH2 | Rolling upgrades under load, with each site killed while versions were mixed, had no violation: from `05315de` with 14,453 operations, 11 faults and 2,822 receipts, and from `e7c7479` with 12,397, 11 and 2,316. Nor had four histories with 40,788 operations and 203 faults. |
| Creates and purges, `64c2c3d` | TI1 | Four histories with 64 rounds of faults, about 104,000 keys, 64 bulk sends of 1,500 rows through the CLI and 5,800 purges. |
| Files and members, `4a32a6e` | TG1, TG2 | Three histories with about 158,000 operations and 79 faults had no loss or false 404. |
| Go client, CLI and HTTP API, `58715a1` | AV1 to AV6 | Five runs of the Go client with 81 cluster faults, 17,391 connection faults, 368,713 envelopes, 40,814 actions and 29,902 downloads had no violation but AV3. Nor had the CLI in 11 states of fault, 400 lists, 80 exports and 74 forms of CSV files. |
| Records under faults, against every promise, `58715a1` | HW1 | 44 histories, two of them on `c40f478`, with 1,056,392 operations and 1,315 faults had no loss or wrong answer. They include partitions inside a site, restores and 11 runs with power loss. Nine were flagged for an outdated rule of the checker or for documented behavior. Time limits were not judged. |
| Recovery and upgrades, `58715a1` | TK1 to TK5 | 44 histories with 602,241 operations and 674 faults, with upgrades from all three releases, and 13 full restores with 14,031 receipts had no other loss. One run had 24 answers of 503 in its audit, probably from overload. |
| Fixes to the automatic fence and to rebuilds, `931f45f` | TL1, TL2 | 46 cluster runs with over 107,000 operations had no lost or wrong step. They had no link cut or pause. |
| Fixes to merges and creates, `60573d8` | TM1 to TM4 | 49 rounds of random faults with 124,537 requests and 443 fault commands had no loss or duplicate, but merged only 10 envelopes. One round was not audited. |
| Fixes to the `Detach` and to removals, `99ab8b3` | TN1 to TN3 | 34 rounds of cuts with 4,099 creates lost none. Six bulk sends of 30,000 rows in a cut and a pause, 10 sequences of member changes and 40 restarts had no violation. |
| Fixes at cluster version 1, `88a4078` | TP1 to TP3 | 11 rolling upgrades under load, seven from `05315de` and two from each later release, had 99,067 operations, 167 faults and no violation. Seven had a random order, wiped and dead nodes, a dead witness and site outages. |
| Fixes to declarations and the automatic fence, `6362dab` | TQ1 | Five merges after a declaration, 11 rebuilds with a node fault and two changes of members beside a full node kept about 10,500 receipts. |
| Fixes to loss markers and abandoned creates, `70d0271` | TR1, TR2 | 14 clusters with over 4,000 envelopes, kills, rotten files, rebuilds, changes of members and upgrades; 13 reached their audit and passed it. A run with four declarations had no fork or duplicate. |
| Records under faults, against every promise, `70d0271` and `e3fa373` | HX1, HX2 | On `70d0271`, 13 histories with 206,399 operations and 413 faults had no loss or wrong answer. They cover the five profiles, restores, partitions inside a site and power loss. `two-disks` repeated 469 feed events, as documented, and two runs had untraced warnings about time limits. On `e3fa373`, seven rolling upgrades from `05315de`, with failovers while versions were mixed, had 63,750 operations, 129 faults and no violation. |
| Records under faults, against every promise, `831c0a4` | HY1 | 26 histories with 619,640 operations, 496 faults and 14 declarations had no `two_site` loss, fork, stale read or wrong bytes. They cover the five profiles, second faults during a catch-up and restores of the witness. Samples of 935 flags on the feed after two lost disks were the documented repeats. Five warnings concerned availability. |
| Recovery and upgrades, `831c0a4` | TS1 to TS4 | Seven rolling upgrades with failovers while versions were mixed, five from `05315de`, had 124,260 operations, 117 faults and no violation. Nine histories with 70 procedures and 62,084 operations had no loss or wrong answer; one ended with two dead nodes that awaited `--confirm-data-loss`, and one untraced 503 in its audit. |
| HTTP API, Go client and CLI, `831c0a4` | AW1 to AW3 | The fixes of TR1, AV1, AV4 and AV6. 45 rounds of faults with 540,000 rows had no loss or duplicate. The race of CI23 was not forced. |
| Fixes to the admission at version 1, `18f7f50` | TU1 | Six rolling upgrades from all three releases had 106,650 operations, 96 faults and no violation. Nor had three runs with going back, replacements and restores. |
| Fixes to declarations and bulk sends, `d4f6612` | TW1 to TW3 | 12 histories with declarations and about 15,500 receipts lost nothing; three needed an audit that waits for expiries. 61 bulk histories had no undocumented duplicate. |
| The fix of EX1, `bdaa5ca` | TX1 | 27 histories with 185,216 operations and 543 faults and changes of members had no lost file or false 404. |
| The first fixes of TU1, TW1 and TW2, `104365f` | TY1, TY2 | Four rolling upgrades from `05315de`, with failovers while versions were mixed, had 74,750 operations, 68 faults and no violation. The fixes of TY1 and TY2 have had no independent tester. |

`serafin check` ran 22 seeds from 898087405 on `10e08a0`, two at a time for 33 min: 2,326,503 operations, 2,271 faults and no violation. Time limits were not enforced, and 57 were missed for causes that were not traced:
`creates_accepted` 50 times with seed 898087412, which two more runs did not repeat, and `status_follows_faults` 7 times with seed 898087417.

On `bdaa5ca` it ran 31 seeds from 728753518, two at a time for 31 min beside other clusters: 3,629,910 operations, 1,599 faults and two violations, both [errors of the checker](bugs/checker-ignores-lost-expiry.md).
56 time limits were missed, 55 of them in the first two seeds. One seed with 2 x 40 nodes on the code of `0aed0b1` had 47,325 operations, 39 faults and no violation.
66% of its requests got 503 or no answer, and 2,711 missed a time limit.

The 114 scripts ran on `bdaa5ca`: 107 passed, `wal-bit-flip` failed and 6 did not finish. Those are the seven of the table above.

## Leads

- The replay of a quarantined log takes quadratic time.
- A restore with 256 shards took 70 s to 3 min. A restart of the witness during a rebuild once needed `site recover`.
- By reading: a repeated upload counts against `RetryTimeout`, and a failed upload in a resumed `SendBulk` is no `WriteError`.
- Not attacked on processes: stopped clocks (U4, LE1, LE2), N8, FE5, CM1, FN1, CI16, CI18, CI21, DR2, DR3, DT1, DT2, DT4, DM1 to DM3, OT4, AT5, AT6, TA4, TB3, TD4, TF2, TF4, and RT1 with packet loss.
- A parked purge may keep an old result of its probe. `isDenialDeferred` was not tried with a site that vanishes.
- Not tried: a merge while both sites are held, merges of one key at both sites at once, and power loss during a change of members. `envelope_missing` may block a resumed `SendBulk` for good.
- Seen once each: with a dead node and a replaced disk, `node decommission` waited until `site recover`; and `site recover` during a declared rebuild reported `steps_lost` without a loss.
- A deleted file was once served again after a node had returned and the other site was rebuilt, perhaps by K45. A held merge may wait for an unconfirmed site that knows its key. TM1 was not tried with TLS or HTTP/2.
- If one node loses its route to the witness during AV3's pause, keys can be duplicated: two in one of three rounds.
- By reading: a mirrored tail that a takeover has voided may fork after a declaration, and a wiped departing replica may prevent an automatic fence. A restore followed by 70 failed starts was not tried.
- A list was once empty after a site and the witness had been wiped. The files of discarded fork branches once stayed for four grace periods.
- OT7's fix counts a node of the other site as joined if it was only down. A joined node that dies is in neither list.
- The grace period may be shorter if, at both sites, one holder of a repeated upload is rolled back and the other is down.
- By reading: a deferred declaration whose cut-back fails may not be repeated unaided, and a `Transfer` in flight at a cut may leave envelopes without a home until the cut ends.
- The marker of a lost file store may block the automatic fence.
- A pause inside a round of the clocks may backdate steps.
- The decommission of the cleanup's leader may drop postponed candidates.
- A declaration at a site without a write quorum for files could wait without a message: [EE9](bugs/restored-site-awaits-removed-nodes.md).
- A shard with one wiped and one quarantined replica needs `site recover`, and the status can have neither `disks_missing` nor `shard_in_doubt` for its site. That is no bug: in six variants it had `no_leader`, whose action names the command, and `node_not_admitted` or `disks_missing`. The runbook lists all three under "Missing disks".
- An upload can get its 503 only [after 5.8 s](file-leads.md) at a site that has restarted while the file channel is held.
