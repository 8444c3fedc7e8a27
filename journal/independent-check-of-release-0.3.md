# Independent check of release 0.3

A model that wrote none of the store's code listed the promises of the brief and the manual, and checked recorded clients against them.

It found [three bugs](#findings), all fixed: a backup that lacked signatures, a purged import that stayed in an archive, and replicas that diverged in the upgrade. No run lost a file through eviction.

## Promises

Each name is a violation that `test/independent` can report.

| Promise | Check | Names |
| --- | --- | --- |
| A `two_site` write survives either site, and a `single_site` write any one machine | Every receipt is compared with later reads. Recent files are downloaded directly after a site is killed or destroyed. At the end each site serves everything while the other is killed | `envelope_lost`, `record_unavailable`, `file_unavailable` |
| `two_site`, and a hold, need the other site | No request that lies within a cut or a site's death may get them | `two_site_without_other_site`, `hold_without_other_site` |
| A listed file never answers 404 or 422, and a download has exact bytes | Every answer: whole and ranged, with right, wrong and no hints, and by link | `referenced_file_not_found`, `referenced_file_refused`, `wrong_bytes` |
| One order, fixed seals, and no going backwards | All receipts, reads, list items and events of an envelope are compared. Chains, transitions, expiry and seals are verified by the manual's rules | `forked_history`, `seal_changed`, `went_backwards`, `stale_session_read`, `invalid_record`, `sites_differ` |
| A step is what a client sent, once; a refusal applies nothing and has a cause | Each step's metadata names its request. Requests are repeated at either site | `step_differs_from_request`, `write_applied_twice`, `repeat_has_another_receipt`, `refused_write_applied`, `unjustified_conflict` |
| The feed has each step and purge once, in order; a complete list is complete, also by `party_email` during the upgrade | One chain of cursors over random nodes. Lists are compared with earlier receipts, and at the end with the records | `event_repeated`, `event_out_of_order`, `feed_lacks_events`, `complete_list_lacks_envelope`, `party_list_differs` |
| No purge takes effect under an acknowledged hold or retention period, of an envelope or a tenant; a purge is final | Holds and `tenant set` race purges at both sites under faults | `purged_under_hold`, `purged_under_tenant_policy`, `purged_in_retention_period`, `retained_without_cause`, `purge_undone` |
| Scopes, revocation, tenants and the audit log | 19 requests with each of five scopes; tokens of 0.2 and narrower ones in a mixed cluster | `scope_not_enforced`, `revoked_token_accepted`, `other_tenant_has_access`, `purge_lacks_audit_record` |
| A quota stops creates but no signature; usage is right | A tenant fills its quota around a site's failure. Usage is compared with the final records | `quota_not_enforced`, `refused_below_quota`, `signing_refused_over_quota`, `usage_differs` |
| Erasure | Once the status shows no unerased purge, all disks, archives and logs are searched for markers. The search must find every live file | `purged_bytes_on_disk`, `erasure_late` |
| A damaged archive is repaired, and a declaration removes no archived step | After each archive fault; a rebuilt site without its archive must refuse the declaration | `archive_not_repaired`, `declared_without_archive`, `files_reported_lost` |
| A complete backup has all that was acknowledged before it began | The seal key is rotated, and the last run is under load. A purged envelope is exported, and another restored alone. The full restore is killed, and repeated after a crash of both sites | `restore_lacks_steps`, `restore_undid_purge`, `restore_lacks_hold`, `restore_lacks_key` |
| `replaces` loses no signature; `awaiting_seal` can be voided | Four signers append to one file, and a seal races a void | `signature_lost` |
| An import is one step and never looks signed here; a complete bulk void leaves no open row; a link expires | In the workload, under all faults | `changed_import_accepted`, `bulk_void_left_open_row`, `bulk_void_miscounted`, `expired_link_works` |
| The sites return to `in_sync` unaided, and no process exits | After each fault, within 150 s | `no_convergence`, `process_exited` |

## Method

```sh
test/independent/check.py ./serafin ./serafin-0.2    # about 10 minutes
```

The Python clients share no code with the store. Each scenario runs real processes under `serafin dev`, with a grace period of seconds and eviction at the end of each envelope.
Six to twelve closed-loop workers send 40 to 150 requests per second. Most new references name a recent file, and race its eviction and the purge of its first envelope.

| Scenario | Nodes per site | Faults |
| --- | --- | --- |
| `eviction` | 7, so five replicas | Two nodes killed, paused or wiped; slow, rolled-back and replaced nodes; sites killed, paused, drained, wiped and destroyed while ahead; cuts; the witness; archives unmounted, restored, emptied, and damaged at one or both sites |
| `declaration` | 5 | One site is rebuilt without its archive, and the other is then destroyed with its archive |
| `custody` | 4 | Those of machines, sites and the link |
| `upgrade` | 7; 4 before `f69b03b9` | A rolling upgrade from 0.2. Halfway a site is paused, cut, killed, drained and destroyed, and a node rolled back. A site is killed as the version rises. The old envelopes are then indexed, archived, evicted and erased |
| `backup` | 3, restored into 4 | Those of machines, sites and the link, a rebuild, and an outage of MinIO, which holds the backup and both archives |
| `scale` | 40 | Failed and slow nodes, a killed site and a cut |

SIGKILL keeps unsynced writes, so a separate virtual-time test, which is not committed, cut the power of nodes, sites and the whole cluster within 100 ms of an archive operation.
It had 3, 4 or 7 nodes per site and syncs of up to 30 ms, and passed each file from envelope to envelope through evictions, promotions and purges. It relies on the project's own history checker.

**Does the check find anything?** One build ignored tenant holds, ignored `replaces`, and evicted a file that a second envelope of its shard lists. The first two were reported at once.
The third passed: with 12 shards few pairs of envelopes share one, and the first envelope was purged before the eviction. With 3 shards and later purges, the run ended with 14 lost files.

## Runs

A fault episode has one to eight faults, and ends once both sites are in sync.

| Commit | Scenarios | Requests | Fault episodes | Violations |
| --- | --- | --- | --- | --- |
| `0206c69f` | `eviction`, `custody`, `upgrade`, `backup` | 80,954 | 42 | 2, of RC1 |
| `1bdacde0` | `scale` | 4,491 | 4 | 0 |
| `68c14551` | `eviction`, `declaration`, `upgrade` | 87,363 | 43 | 0 |
| `de4d901f` | `eviction`, `backup`, and `custody` twice; from here on with the features for applications | 155,305 | 58 | 0 |
| `71c53460` | `custody`, with a purge of every import | 22,200 | 6 | 2, of RC2 |
| `8b89b6ee` | `eviction`, `custody`, `upgrade`, `backup` | 125,820 | 57 | 0 |
| `e4c02282` | `custody` with only cuts and killed sites, `declaration` | 44,345 | 15 | 0 |
| `f69b03b9` | `upgrade` | 12,598 | 9 | 1, of MV1 |
| `81843b91` | `upgrade`, `custody` | 40,471 | 16 | 1, of MV1 |
| `f3c02be4`, `3a4653f8` | `upgrade` on each | 62,080 | 47 | 0 |
| **`7579d33d`** | **All six** | **200,288** | **83** | **0** |
| `d6657ebe` | `eviction`, `upgrade`, `backup`, `custody` | 164,062 | 76 | 0 |
| **`348292c2`** | **All six**, the repeat, with seed 314726 | **108,697** | **38** | **2** [timeouts](#two-timeouts-in-the-repeat) |
| `348292c2` | `custody` and `upgrade` again, with that seed | 68,829 | 35 | 0 |
| **`06a2218d`** | **All six** with that seed, on a machine without the large cluster | **191,209** | **87** | **0** |
| Just before `1bdacde0`, and `de4d901f` | Virtual time, 97 seeds | 702,406 | 1,804 power losses | 0 |
| `f69b03b9` | `serafin check --seed 3301 --nodes-per-site 3 --rate 50 --archive --duration 90s` | 82,978 | 83 faults | 0 |
| `d6657ebe` | `serafin check --seed 3302 --nodes-per-site 7 --rate 40 --archive --duration 60s` | 52,593 | 65 faults | 0 |

`7579d33d`, `d6657ebe`, `348292c2` and `06a2218d` have the same product code.

### Two timeouts in the repeat

In `custody` and `upgrade` the sites were not in sync within 150 s, which ended both scenarios before their final audits. No answer until then was wrong.
A cluster of 2 x 100 nodes had driven the machine's load to 1,500 for those three minutes, and the nodes logged stalled disks throughout. `eviction` stalled in the same minutes, recovered afterwards and passed.
The two stopped clusters were not seen to recover. One further run of both, with the same seed and limits and without the large cluster, passed.

## Findings

**RC1: a complete backup lacked two signatures.** They had `two_site` receipts 12 s before the last run began, and `verify` passed. The restored envelopes were open again.
A run had read each envelope only once, while its cursor also passed the steps that a later scan listed. Slow nodes had widened that gap. `19167ad9` [fixes it](backup.md).
The earlier check had stopped its load before the last run, and had no slow nodes.

**RC2: an archive kept a purged import.** A site archived an import that was not final, and was then cut off and killed. The client's repeat made the envelope at the other site, under another id.
The first attempt was withdrawn, so no purge erased its bundle with the document, names and addresses. The first sign was a warning about an unknown bundle in a run without any loss.
Since `601e32b6` an envelope gets no bundle before its first step is final.

**MV1: replicas of 0.2 and 0.3 diverged.** Halfway through an upgrade, two shards lost their majority at one site and were seeded again without end; the status reported `steps_lost`.
Replicas compare a sum over their writes. If two pending signers share an address and the envelope ends, 0.2 deletes their list row twice, and the index of parties had made that once.
Four earlier upgrades had passed, because the case was rare. The workload now draws shared addresses and random sequences of steps, and then met it within seconds.
`f3c02be4` fixes it. A [differential test](upgrade.md#equal-writes-of-02-and-03-at-cluster-version-4) of both releases, written in response, found a second divergence at the start of a seeding (MV2). This check had missed it: it wiped no site in a mixed cluster, and now does.

**Wrong reports.** 53 purged markers were found on the disk of a decommissioned node, which the manual leaves to the operator; the script now deletes it.
Two reports about `party_email` after a restore came from the script, which had replaced a record with the older one of a repeated create. Neither counts above.

## Changed tests

| Change | Judgment |
| --- | --- |
| `38da4583`: a conditional release may end a hold that a later list shows | Right. Only a proof by a list is relaxed, and a list can show a placement from before the condition. |
| `4ad6fb17`: the random schedules with eviction audit the feed once | As strict. The second audit resumed the consumer's last cursor under the same chain id, so it read the first audit's events again. The first audit and the audit of each site alone remain. |
| `6f79d8c0`: a full site must fence itself once its peer has space | Stricter. It requires the fence, and then the same `two_site` create. |
| The nine fault tests of eviction | They cover the design's list, and each virtual one ends with an audit of each site alone. |
| `8b89b6ee`: the storage sweep ignores a request's id on a node that was killed before the receipt | Written by this checker, so not judged here. See [storage-sweep](storage-sweep.md#an-id-on-a-disk-is-not-always-the-step). |
| A void in `awaiting_seal` is no longer expected to fail | It follows the new rule, and a decline takes its role. |
| The latency of a comparison of clocks; the objects that a prune leaves | Stricter: a lower upper bound and a new lower one; an exact list. |
| `3a4653f8`: a backup during an outage may lack envelopes with an unanswered purge | Weaker by exactly the wait of K34, which the manual states: only while a site is down, and only if those are all the run's failures. So one such purge keeps every backup incomplete until the site returns. |
| `1be634a1`: 192 envelopes instead of 24, and a setup that is built up to five times | As strict. Both changes only establish a precondition, and no assertion about the store is repeated. |
| The others since `bdb180ea` | They add cases or follow signatures. No test file is deleted, and no existing test is skipped. |

## Not checked

- Time limits and the availability promises. The machine had a load of 10 to 1,500 on 32 cores. `serafin check` covers them.
- That a handoff is withheld during a cut, other than by the loss or fork that would follow.
- A power loss of an archive's own disks. The virtual archive keeps every write; the directory store's syncs were only read.
- Forks, full disks, a full repository, a restore of one tenant, the rotation of token keys, and the migration from 0.1.
- Files over 2 MiB, more than 8,000 envelopes, and separate machines.
