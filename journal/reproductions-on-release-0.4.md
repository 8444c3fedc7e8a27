# The reproductions on release 0.4

The 282 scripts that showed the bugs of 0.1 and 0.3 ran on `21b7c7af`, on an overloaded machine: **260 passed, 9 failed and 13 did not finish.**
A model that wrote none of the fixes then checked all but the stress scripts, and found no bug of the product.

| Scripts | Passed | Failed | Did not finish |
| --- | --- | --- | --- |
| 114 for the bugs of 0.1 | 104 | 3 | 7 |
| 157 for the bugs of 0.3 | 154 | 1 | 2 |
| 11 stress scripts, which need a quiet machine | 2 | 5 | 4 |

Each adapted copy below passes on `158d4412` and on `4c765981`. The copies for the bugs of 0.1 did not run on a release that has their bug.

## Scripts that did not pass

Each assumes behavior that a fix has changed.

| Script | Result | Reason | Change in the copy | Result of the copy |
| --- | --- | --- | --- | --- |
| `failed_init_cannot_be_repeated` | FAIL | `verify` [refuses an empty repository](bugs/verify-accepts-empty-repository.md). | Backs up one envelope, which `verify` must count | Fails on 0.3 |
| `replaced_group_serves_purged_envelopes` | ERROR | Without two voters, `site recover` [needs `--confirm-data-loss`](bugs/recover-ignored-stopped-voters.md). | Adds the flag after a refusal. Every read must end with 410 or the hold. | Fails on 0.3 in one of two runs, with 23 purged envelopes |
| `not_applied_create_takes_effect` | ERROR | Its creates are all forwarded, and those [have no `not_applied`](bugs/forwarded-create-called-not-applied.md). | Sends for 4 s of the cut. Requires answers with `not_applied`, and other refused creates that exist. | None of 72 exists; on 0.3, 20 of 144 |
| `site-fences-itself-while-ahead` | ERROR | A site that owes files [fails `/readyz`](bugs/rebuilt-site-is-ready-without-files.md). | Waits for its status. Requires owed files and `no_leader` at the end. | No fence, and as many envelopes stay readable |
| `two-lost-machines-cannot-be-replaced` | FAIL | The grace period, as on 0.3. The shards of both machines now also [wait for their disks](former-voters.md#cost-and-limits), although the sites were in sync. | A grace period of 20 s, `site recover --confirm-data-loss` and `site acknowledge-loss`. Checks every receipt. | Both nodes are removed, with no lost step |
| `two-lost-machines` | FAIL | The grace period | A grace period of 20 s | Both nodes are removed |
| `wal-bit-flip` | FAIL | [As on 0.3](acceptance-of-release-0.3.md) | As on 0.3 | No write is lost |
| `partial_files_left` | ERROR | As on 0.3 | As on 0.3 | No file remains |
| `log-files-deleted-while-running` | ERROR | As on 0.3 | As on 0.3 | No write is lost |
| `stalled-disk-revocation` | ERROR | As on 0.3 | As on 0.3 | 401 at five nodes, and no answer at the hung one |
| `declare-destroyed-omits-lost-steps` | ERROR | As on 0.3 | As on 0.3 | 20,000 are not served, and 20,000 are printed |
| `fenced-site-cannot-resume-after-rotation` | ERROR | As on 0.3 | As on 0.3 | The site is resumed |
| `decommission-drops-files-after-outage` | ERROR | As on 0.3 | As on 0.3 | 200 for all 1,000 downloads |

## Scripts that passed without proof of their trigger

The check covered the result line and the end of the log of all 154 passes for 0.3, and the source of about 65. It did not cover the 104 older passes.
The first two rows were vacuous, wholly or in part. The other six could have been, but their copies show the trigger. All eight copies fail on 0.3.

| Script | Reason | Change in the copy | Result of the copy |
| --- | --- | --- | --- |
| `not_applied_create_is_applied` | No answer had `not_applied`. | Also sends creates late in the cut. Requires such answers, and other refused creates that exist. | None of 60 exists; on 0.3, 5 of 76 |
| `restore_endpoint_writes_audit_records` | A scan now needs `Serafin-Backup-Cluster-Version`, so the script never tried to change an outcome. | Sends the header, and requires that `PUT` | All three `PUT`s get 403 |
| `feed_hides_acknowledged_steps` | It accepts 503 and `has_more` for every page. | Requires last pages, and has two rounds instead of three | Each of 56 pages is the last, and has all 60 events |
| `session_read_after_event` | A failed read counts as correct. | Without a fault, it counts as wrong. | No read fails or is older. With the client of 0.3, 19 of 50 are wrong. |
| `merge_reactivates_released_hold` | It does not check for the merge. | Requires the merge in the log | The hold stays released |
| `old_release_ends_newer_hold` | The same | The same | The hold stays |
| `repair_of_damaged_copy_revives_purged_file` | 33 of its 34 downloads got 503. | Observes 75 s instead of 10 s. Requires 404 and no finding at the end. | 27 get 503 and 211 get 404, and no disk keeps the file |
| `concurrent_runs_damage_inventory` | It does not check that the follower still runs. | Requires that | The restore is complete after three overlaps |

Other scripts pass because a command now refuses the trigger, such as `both_sites_fenced` and `one_host_acknowledges_alone`, and that refusal is the fix.
`two_machines_stop_large_site` passes on the finding `shared_host`: its layout still does not survive two machines.

The testers' history checker, which is not among the 282, simulates a reboot with `chmod` on the anchor file. By the code, a node notices that only if its last stamp is older than `maxStampAge`,
so those power faults can act as plain kills. The scripts and the project's own checker replace the file instead.

## Second triggers

Each of these 21 runs passed, on `158d4412` or `4c765981`.

| Script | Flags, one per run |
| --- | --- |
| `wrong_time_server_expires_envelopes` | `--outage` |
| `four_replicas_after_replacement` | `--shrink` |
| `full_spool_blocks_recovery` | `--fenced` |
| `orphaned_pack_outlasts_purge` | `--small-file` |
| `evicted_record_reads_whole_bundle` | `--stalled-store`, `--large-file` |
| The copy of `declare-destroyed-omits-lost-steps` | `--leader-return` |
| The copy of `decommission-drops-files-after-outage`, and `safe-to-stop-ignores-site-majority` | `--with-peer` |
| `second_takeover_behind_backlog` | `--restart` |
| `no_grant_until_backlog_ends` | `--start-witness` |
| `large-file-blocks-gate` | `--after-cleanup` |
| `large-file-fetches-restart` | `--creates` |
| `bulk_repeat_duplicates_rows` | `--no-cut` |
| `canceled-decommission-removes-node` | `--command=fence` |
| `stalled-disk` | `--command=fence`, `--fault=pause` |
| `blocked-log` | `--fault=pause` |
| `first-name-server-down` | `--event=link`, `--event=restart`, `--event=site` |

## After the last fixes

The 271 scripts without the stress scripts ran again on `f63c0426`: 258 passed, and the same 13 did not. The fixes of QK1, QM7, QZ1, QZ2 and QZ4 came later.

The 11 stress scripts ran on `a2993bb7`, three at a time: 8 passed. These three failed, and did so again in a second run.

| Script | Result | Bug |
| --- | --- | --- |
| `catch_up_starves_signers` | A request waited 15.1 and 10.5 s. | [GT10](bugs/catch-up-starves-signers.md), open |
| `overload_silences_requests` | `in_sync` returned after 11.7 and 15.1 s, and one silence lasted 5.6 s. | [GT8](bugs/overload-silences-requests.md), open again |
| `idle_nodes_never_become_ready` | 80 nodes on three cores were not ready after 90 s. | [GT9](bugs/idle-nodes-never-become-ready.md), open again |

An independent tester's history check ran for 26 minutes on `f63c0426`: 22 histories with 476,658 operations and 491 faults had no violation and 8 missed time limits. It reported all 64 planted errors.
It has no TLS, backups, wrong clocks or restored sites.
