# History checker

## Problem

The promises are about what clients see across failures, and the unit tests and the simulation were written with the code. The
checker was written from the promises alone, and reads only HTTP requests and answers. `docs/guarantees.md` lists its checks.

## Decisions

**No general linearizability search.** Porcupine was available, but was not tried. An envelope only moves forward along one hash
chain, so each answer can be placed directly: at or above the highest version that had been answered before it started, and at or
below the last step requested before it ended. A rejection takes the lowest version in that range at which it is right, and then
constrains later answers as a read does. This needs no search, and names the two answers that contradict each other.

**Each step names its request**, by an id in its metadata. Without that, a step from an attempt that timed out cannot be told from
a step that was refused and applied anyway.

**Single attempts over plain HTTP.** The public client retries and sends `min_version`, which would hide stale reads. Go's transport
also repeats a POST that has an `Idempotency-Key` when a reused connection fails, unless `GetBody` is nil.

**Each site is audited while the other is dead.** With both up, a site that lacks a record or a file can get it from the other.

**Time limits are separate checks.** At a load average of 120 to 250 on 32 cores, which other builds caused, `no_hang` reported
silences of 4.3 to 5.9 s in two random runs and one scenario. The longest followed the end of a node's pause, with files held
back. One replay of that sequence at a load average of 70 showed none, so starvation is the likely cause, but it is not proven.
The recorder also notes its own scheduling stalls as faults, because its process runs the simulated link.

## Do the tests find bugs?

One rule at a time was removed from the server.

| Rule removed | `serafin check`, seed 1, 40 s | Scenario |
| --- | --- | --- |
| Reads need a lease | 802 violations | not run |
| The witness refuses to hand off a site that has a grant | missed | `TestSiteThatDiesDuringCutIsNotHandedOff` fails |
| The mirror waits for a step's files | missed | `TestNoSiteCommitsStepWhileItsFileIsHeldBack` fails |
| A detached site needs a grant before its steps are final | not run | 95 and 40 violations in the isolation and pause tests |
| A read checks the record's files | not run | `TestHalfArrivedEnvelopeIsNotServed` fails |
| A node notices that its disk is old | not run | missed by the rollback tests that ran |

The last row led to `TestRolledBackMachineFormsNoMajorityWithStaleMachine`, which fails without the rule: an old disk does harm only
when it forms a majority with a stale node, and the other tests never arranged that. A short random run is no substitute for the
scenarios.

## Bugs found

**A `two_site` create was accepted a second time** (`idempotency`, seed 40 at 600 tasks/s, after 17 clean runs at 200). Site a was
detached with a backlog, and acknowledged a create through an express copy. The link was cut again 0.1 s later, before b's mirror
reached the entry. The repeat at b found no envelope and made another. The protocol says that a copy is never shown and is used only
to re-seed, and its invariant on create keys covers only envelopes that a site *holds*, so the server followed the protocol and broke
the API's promise. It takes a second outage during catch-up, and a repeat of a request that already has its receipt, which a retrying
client never sends. Copies are now indexed by envelope, and such a repeat goes to the origin or gets 503.
`TestCreateAcknowledgedAheadOfBacklogIsNotAcceptedTwice` fails without the fix.

**The file backlog nearly stopped under CPU contention.** At a load average that rose from 120 to 420, three catch-up scenarios
moved about 6 of 26 MB in 120 s over a 40 Mbit/s link with little other traffic. At 40 to 85 they took 4 to 6 s. The pacer takes
scheduling delay for queueing on the link, and its own tests simulated the link, not a busy scheduler. After a first fix, with two
clusters on two shared cores, its logged window still stayed between 2 and 9 KiB (base delay 31 ms, most round minima 40 to 49 ms),
and two of the scenarios had not finished after 170 s. Nothing was lost, and the scenarios are unchanged.

## Wrong expectations

These failed at first, and the fault was in the test. Each is a limit that the guarantees now state.

| The test expected | Why the server is right |
| --- | --- |
| A site alone answers for every envelope | A purge that was in flight may have been shown at the dead site. The audit of one site skips those envelopes |
| An isolated site accepts a create that is retried with one key | Its first attempt came before the detach, so the other site may have taken it over. The test now uses a new key for each attempt |
| With files held back, a returning site gets all records | Steps from the second before the detach are gated on their files. The tests now pause the load while that site dies and returns |
| A download of a file with no intact copy anywhere gets 503 | Both sites are certain that they lack it. Its envelope does get 503 |
| After a declaration, the survivor answers 404 for a lost envelope | Only an id's origin can be certain. The test asks after the rebuild |
| A site alone answers for every old upload | Once collected, its absence needs both sites. The audit of one site skips uploads that may expire |
| `shards_taken_over` reaches the shard count | A takeover of an empty log leaves the watermark at 0 |
| A large upload is answered within 4 s | On a capped link it makes progress that the client cannot see |

## Independent review of the changed tests

A reviewer (a model) who wrote none of these tests compared each change with the promises. No change hid a bug inside the fault
model. Several had removed more than their reason required. Every assertion added below passed on its first run.

| Change | Verdict | Added |
| --- | --- | --- |
| Undecided purges are skipped | Right, because a purge is final only once both sites have it. Too wide: it also skipped purges that an earlier audit had shown not to apply | Those envelopes are audited again |
| A new key for each create | Right for an isolated site. But every scenario used it, so none required that a repeat succeeds during a cut with a grant | `TestEachSiteKeepsItsEnvelopesDuringCut` repeats, at each site, a create whose first attempt preceded the detach |
| The load pauses around held files | As strict. The gate has no timeout by design, and the random runs hold files under load | Nothing |
| 404 for a file with no intact copy | Allowed: 404 must be certain, and it is. The 503 is promised for records. But the download had been deleted, not corrected, so any answer passed | `TestLostFileHoldsUpNoOther` requires 404 and no bytes, and 503 for reads and actions, at both sites. See below |
| A lost envelope's 404 is asked after the rebuild | Right, but nothing forbade the survivor to serve the lost envelope before it | It must answer 503 until then |
| Uploads that may expire are skipped (`audit.go`) | Right for each upload, but with a grace period of 3 s it skips all of them. Only scenarios that first recover still audited uploads, so none checked that a `two_site` upload survives a site's sudden loss | `TestSurvivorServesEveryEnvelopeAndUpload` |
| `shards_taken_over` above 0 | As strict. No promise names that count, and the audit of the survivor reads every envelope | The same test audits right after a kill under load |
| No 4 s limit for requests over 1 MiB | Too weak. `requireRefusals` accepts no answer and leaves that to `no_hang`, which skips these requests, so a large upload could hang for ever | With files held back, a large upload and a large create must get 503. Both did after 3.8 s |
| `TestRepairFollowsPlacement` replaced by `moves_test.go` | Stricter: no download may fail, and there is load. But the move of one replica, which is what the planner makes, and the return of authority were gone | `TestMoveOfOneReplicaUnderLoadFailsNoRequest`; both moves wait for authority |
| `corruptCopy` ignores a file that has vanished | As strict. It still fails unless it damages a copy | Nothing |
| Five relaxed pacer limits | Acceptable. The promise is that catch-up does not starve live replication; 10 ms and 85% were our own targets, and the journal reports the misses. But four links shared 17 ms, up to 5.3 ms above their results | Limits of 14, 13, 12, 16 and 22 ms, for results of 13.0, 12.6, 11.7, 15.5 and 21.3 ms |

### Open: the loss of every copy is not reported

The scenario loses a file that site b is still owed, which the status shows. The independent check instead damaged all six copies of a file
on a cluster in sync, in two runs. Reads answered 503 and downloads 404, other envelopes were not affected, and an upload restored
everything. But after the nodes had discarded all copies:

- A `view` of the envelope was acknowledged as `two_site`. A step pins only its own files, so by the code a signature would seal an
  envelope whose document is lost.
- `/v1/status` said `in_sync` with `under_replicated` 0, and `serafin status` said "Healthy". `restoreFiles` drops a file that is
  absent at both sites without a log entry or a metric.

Six damaged copies are beyond the promises, but both answers are wrong. The step that seals an envelope now checks all its
files first, and the loss is logged as an error. Other actions and the status are unchanged; `docs/guarantees.md` states that.

## The exact checks and faults of release 0.3

`check` prints the program's version, which names its commit, and the numbers of operations, faults and violations. On a violation
it exits with 1, and keeps a directory under `--evidence-dir` with the report, the history and the nodes' logs and disks. If only
time limits were missed, it keeps all but the disks. A seed repeats the faults and the arrival of tasks, but not the thread schedule, so a
failure may need several runs. The disks of a seed of 2 min take about 5 GB. Once a seed has failed, a series starts another only while
8 GiB are free for each of its `--parallel` clusters, or 2 GiB with `--storage`.

If a phase after the workload lasts over 15 s, `check` prints every 5 s what it is waiting for: the last failed request, the faults in
force, and the findings of `serafin status`.

The report also lists the requests that were silent for over 1 s although no recorded fault explains it, each with its wait for a connection and its
[request id](../docs/monitoring.md#slow-requests). They are no violations, but the history and the logs are kept.

Every check runs under all the [random faults](history-checker.md#faults), and unless it needs the list of faults, also on
[real machines](history-checker.md#real-machines). The last column names the faults that are most likely to break the guarantee.

- *timing*: can fail on a machine that is short of CPU or disk time. Its findings are warnings, and count as violations only with
  `--enforce-timing`, or in process tests with `SERAFIN_TEST_TIMING=1`. In [virtual time](../docs/testing.md#virtual-time-tests) they always count. An isolated fault of a site lasts until the other site has accepted
  an upload and creates, and served the files of recent records. A wait for those beyond `--recovery-timeout` is always a violation.
- *faults*: needs the list of faults, and is skipped with `--cluster`.

A cluster is *settled* once no fault has come or gone for 3 s. A restarted process gets 3 s more, and a wiped site 30 s. A site that
restarted a node while another was silent or had a faulty disk gets the time until its status has all shards. A restarted witness
counts as down until both sites have been able to answer it for 3 s.

### Durability and files

| Guarantee | Limits | Check | Faults |
| --- | --- | --- | --- |
| A `two_site` write survives the loss of either site | | `two_site_durability` | A site killed or wiped under load |
| `two_site`, and the 204 of a purge, are given only once the other site has the write and its files. For the receipt of a repeat, that site must answer again | Refuted only if one fault lasts from the first attempt to the answer, or the other site is wiped throughout the request. A one-way cut or held files refute nothing if a client sent the same data to both sites | `other_site_confirms` (faults) | Cuts, one-way cuts, site faults, files held back |
| A `single_site` write survives the loss of any one machine | Lost if its site is destroyed before the write and its files have crossed. The next machine may fail once `under_replicated` is 0 | `single_site_durability` | A node wiped, rolled back or decommissioned while its site is alone |
| A download has the exact bytes, also for a range | Otherwise 503 or an aborted connection | `exact_bytes` | Kills during transfers; damaged copies in scenarios |
| A file exists at both sites while an envelope references it, and for the grace period after an upload | A site that is uncertain answers 503, never 404 or 422. See [the loss of every copy](../docs/guarantees.md#known-limits) | `files_kept` | Cleanup, purges and bulk sends during cuts and moves |
| A site returns a record only if it can serve the record's files | A fault between the two requests can make the download 503. A read checks the bytes for about 1 s per node, enough for 1 GiB. Further files over 1 MiB, and one that took over 1 s to read, rely on a check of the last minute | `listed_files_served` (timing, faults) | Files held back during a catch-up |

### Order and answers

| Guarantee | Limits | Check | Faults |
| --- | --- | --- | --- |
| An envelope's steps form one order, and two records of one version differ only in `home_site` | Except for steps lost with a destroyed site | `one_order` | Handoffs, drains, a paused site, a wiped witness |
| A terminal envelope and its seal never change | The same | `fixed_seals` | The same, with sealers that race at both sites |
| No default read or list item, at either site, is older than an answer or event that any client has. Every read respects `min_version`, and the record in a receipt its version | The same. It depends on no clock | `no_going_backwards` | Pauses, one-way cuts, rollbacks |
| A 409 or a reused-key 422 is right for a final version that was current during the request | | `justified_rejections` | Handoffs that void steps |
| Each step is what a client requested, in a valid turn and at its `expected_version`; each receipt names its own step | | `steps_match_requests` | The same |
| A request that was answered with 4xx, other than 410, was not applied | An earlier attempt that got 503 or no answer may still apply. The files of a refused multipart request may stay until [cleanup](../docs/files.md#cleanup) | `refusals_not_applied` | Kills and cuts during requests |
| A repeat, at either site, applies nothing and returns the first receipt; a bulk send makes one envelope per row | A create makes [two envelopes](../docs/api.md#repeating-a-create-at-the-other-site) only if a site accepted it while cut off or on old disks; the feed reports it. Checked over the minutes of a run | `idempotency` | Flapping cuts, site kills and wipes |
| One create key makes one envelope while the sites are in sync, also if both get it at once. So does a repeat that reports its attempt at the other site, also in a link cut | From 2 s after an outage, once both sites have reported `in_sync`. For the repeat: unless its site can have taken over, or the other site can have done so after a [denial](../docs/protocol.md#denials) | `one_envelope_per_key` (faults) | Node faults and moves |
| Only a terminal envelope is purged, and it answers 410 ever after, also to repeats of its create and actions. A repeated purge gets 204 | A purge needs both sites. After an outage it answers 503 until its shard's records have caught up | `purge` | Outages during a purge, rebuilds |
| Once a [hold or a retention period](../docs/custody.md) is acknowledged, no purge that it forbids takes effect, not even one that began earlier | A change needs both sites. The workload sets no retention | `holds` | Holds that race with purges under random faults; a mass purge; takeover, seeding and merge |
| No action on a `sent` envelope has a `time` at or after `expires_at`, and it expires only then. One that is `awaiting_seal` does not expire | By the median of the cluster's clocks. The check allows 250 ms before `expires_at` and 30 s after it, plus any forward step of the clock since the create. With `--cluster` it compares only the steps' own times | `expiry` | Handoffs around the deadline |
| A chain of cursors delivers each final step and purge once, in version order, with one `id` | Events lag their receipts. Completeness is checked once the sites are in sync. After a site has lost several disks, an older cursor can get 400 | `feed` | Handoffs and rebuilds, with each page from a random node |
| A list has only matching envelopes, each once, newest first; with `complete` it has all of them | A page is no snapshot. The filters on creation time are not checked here | `lists` | Cuts and catch-ups |
| Another tenant's envelopes and files answer 404, and are in no list or feed | | `tenant_isolation` | |
| Records have a valid hash chain and seal; errors are problem documents with the documented codes and `Retry-After` | | `valid_answers` | |

### Availability

| Guarantee | Limits | Check | Faults |
| --- | --- | --- | --- |
| Reads and actions succeed without any one machine or the witness, and without a site that was in sync | Once settled. The loss of a site needs the witness, and an action needs its files as in the next row. Except for [the waits below](../docs/guarantees.md#waits-that-the-guarantees-allow) | `signing_continues` (timing, faults) | Node, witness and site faults, drains, moves |
| A running site accepts uploads, new envelopes and bulk sends, and repeats of those in flight at a cut, even without the other site and the witness | Once settled, and not while files are held back. A create must carry its files, or name files that were uploaded at that site or acknowledged as `two_site`. Except for [the waits below](../docs/guarantees.md#waits-that-the-guarantees-allow). An [open bug](../docs/known-issues.md) breaks it for a repeat that is in flight at site a | `creates_accepted` (timing, faults) | Cuts of every kind |
| A home moves only if the witness has lost its site, or the site is drained. No site acknowledges a step for the other across a cut | The witness has lost a site if most of its nodes are down or cut from it. Each move must follow such a fault by at most 3 s, not counting faults that delay the other site or the witness. A handoff of a site that is ahead shows as `one_order` | `no_unauthorized_handoff` (faults) | Link cuts, with and without the witness |
| `single_site` is given only while the other site cannot be reached, never for a dead machine or overload | The check allows 30 s after an outage, unless both sites have since reported `in_sync` and kept confirming writes. A stall of the recorder counts only if such answers begin within 5 s. A site of three nodes is unreachable if one is cut from the other site and a second is down. A site that [stalls](../docs/guarantees.md#known-limits) for 1 s, or 2 s while the witness hears it, counts as unreachable, also if overload is the cause | `single_site_needs_outage` (faults) | Node faults, moves, files held back |
| `single_site` ends within 2 s of the other site being able to store data | The check allows 3 s more for processes to start, and 30 s for an empty site. An answer counts from the start of its request, but from at most 4 s before it arrived | `single_site_ends` (timing, faults) | The end of every outage |
| A running node is never silent on a request for over 4 s, plus the `wait_seconds` of a long poll | A transfer goes on while bytes move, so the check skips requests over 1 MiB, which a scenario covers. It allows 250 ms for delivery. Storing or fetching over 1 MiB counts as progress; reading a smaller body only adds the time spent waiting for the client. With faults on a machine whose CPU was saturated, clients saw silences of 6 s or more, because a node that is not scheduled cannot answer. Up to 2.8 s of the wait before it reads a request count towards the timeout | `no_hang` (timing, faults) | Pauses and cuts |
| A node answers 429 only with at least 256 requests in flight, where each 20 KiB of files counts as one, or when the link is full. One tenant's overload causes no 429 for another | The workload stays below the other [limits](../docs/api.md#limits) | `no_false_overload` (timing, faults) | Bursts during stalls |
| `in_sync` means that nothing is owed, and that no acknowledged write is at one site only | Refuted only by the status's own figures, and by a write during the present outage. `signing_continues` and the audit of each site alone test the rest | `in_sync_is_true` | The start of every outage |
| `alone`, `nodes_up`, `witness_reachable` and `under_replicated` follow the faults; a list is `complete` in sync | After 3 s. A scenario compares the owed figures with an independent count | `status_follows_faults` (timing, faults) | All |
| No process exits or panics by itself | A storage failure does end a process. The check allows one exit per damaged file. Not observed with `--cluster` | `no_crash` | All |
| Once faults end, both sites reach `in_sync` unaided, serve equal records and all files, and complete each addition, decommission and change of mode | Within `--recovery-timeout`. A site may need `serafin site recover` if it has lost a disk, restarted another node, and been alone since it was last in sync. So it may if the witness had a faulty disk too. An envelope without any copy may answer 503 `envelope_missing` | `convergence` | All |

The checker's own tests plant bugs in histories, at least one for each check.

### Guarantees that other tests check

| Guarantee | Test |
| --- | --- |
| Validation, limits, `hash_mismatch`, 401, comparison of repeats by parsed JSON, the status's members, `serafin dev` and `serafin fault` | `test/contract` |
| An unreferenced file is collected, and its bytes leave the disks; bit rot is repaired | `test/cleanup` |
| A bulk send that races cleanup loses no file | `test/cleanup`, under the history checker. It has 2,000 rows per site unless given `-rows 50000` |
| Catch-up does not starve live replication, and serves no half-arrived envelope | `test/faults/catchup_test.go`, with 26 MB owed. Its latency limit needs `SERAFIN_TEST_TIMING=1` |
| A handoff of millions of homes, and a backlog of millions of files | [Measurements](../docs/performance.md) only. No run has had 10 TB |
| Each takeover has its own grant, given while the witness calls the site gone | `internal/verify/simulation`, beside `no_unauthorized_handoff` |
| Key rotation and revocation | `test/operator` |

### How a run works

**Record.** Every attempt, and every row of a bulk send, is one operation with monotonic start and end times. An attempt that got 503
or no answer may take effect at any later time. Each request has a unique id in its metadata and `external_id`, so each step and
event names its request. The recorder compares the wall clock with the monotonic clock every 20 ms, and records each change of 10 ms or
more. The checks convert `expires_at` with the offset then in force, so a VM may be suspended during a run.

**Workload.** Tasks arrive open-loop at random nodes of both sites, at four times the rate for 1 s in 11, and favor recent envelopes
and files: creates, signatures, hot envelopes with 12 parallel signers, the same action at both sites at once under one key or two,
repeats, reused keys, also of bulk sends, bulk sends of up to 1,500 rows, shared files, uploads, ranges, purges, legal holds, expiry, reassignments, manual seals and
lists. One consumer per tenant follows the feed, and the status of each site is polled. A read at the other site often follows an
answer at once. Most files have up to 8 KiB. One in 8 has between that and 1 MiB, and one in 300 has more.

**Cluster.** It starts with 3 to 12 nodes per site, by the seed. It has a 30 ms round trip, a grace period of 3 s and a cleanup
interval of 1 s, and replaces an absent node after 3 s.

**Audit.** Once both sites are in sync, each must first serve every envelope and its files while no file can cross the link, or while the other is fenced.
Next, each write without a final answer is repeated at both, and each feed and each tenant's list
is read whole at both. Then every envelope that any answer has named, and every file, is read at both. Each site is audited again
while the other is killed. An audit of one site skips unreferenced uploads whose grace period may end, envelopes with an undecided purge, and those
that an earlier audit found lost with a destroyed site.
Scenarios with a long grace period cover the uploads.

### Faults

The independent series overlap. Each phase of a fault lasts 0.2 to 8 s. The seed sets the mean gap within a series to between 5 and
20 s, and to twice that for modes and members.

| Series | Faults |
| --- | --- |
| Nodes of each site | kill, power loss, graceful shutdown, pause, wipe, rollback to an old copy of the disk, a start with the disk unmounted, a damaged file; the next only after the site is repaired |
| Members of each site | add a node, decommission a node; the site rebalances during the other faults |
| Sites | kill, pause, one site after the other, and a stale site that starts as the other dies. One in five is a kill, a pause, or a wipe, rollback or unmount of all disks that lasts 6 s, while the sites are in sync and no other fault is in force. The other series resume during the catch-up or rebuild. They wait for the recovery after a power loss of a site or of the cluster, and after a site that is ahead in a link cut is wiped and declared destroyed |
| Modes | drain, fence |
| Network | cuts between the sites and to the witness, one-way, combined and flapping; files held back while records flow, also during a catch-up |
| Partitions | inside a site: one node from the others, also one-way or from everything; two nodes from each other or from the others; all from all |
| Witness | kill, power loss, pause, wipe, rollback, unmount, a damaged file |
| Degraded nodes | one node is cut from the other site or the witness. `--degrade-nodes=false` omits this series |
| Slow nodes | one node is [slowed](../docs/local-cluster.md#faults): up to 100 ms of delay each way, a cap of 50 or 200 Mbit/s, or stops of 80% of the time. No check excuses it |
| Pairs of nodes | two nodes of a site of seven or more are killed, paused, wiped or lose power together, while no other fault is in force |
| Floods | 48 clients of one tenant repeat large feed reads, lists, downloads or uploads at one node. That excuses only a 429 for the same tenant. The items of those pages are not checked |
| Overload | only with `--overload-link-mbit N`, which caps the link: one tenant uploads at twice that rate |

A power loss is a kill that also invalidates the [anchor file's](../docs/recovery.md#anchor-files) stamp, as a reboot does. It drops no unsynced writes.
After half of the power losses of a site, its nodes boot one by one in a random order, within 12 s or with one gap of 40 s.
`--power-loss=false`, `--destroy-sites=false`, `--partition-sites=false`, `--slow-nodes=false`, `--fail-node-pairs=false`, `--flood-nodes=false`, `--holds=false` and `--reuse-bulk-keys=false` omit those parts, and change what a seed draws.
`--archive` [archives](../docs/archive.md) and evicts each envelope at its end. Except with `--storage`, it also hides one site's archive, or damages a tenth of its bundles and runs a scrub.
Partitions route all traffic through the proxy, which costs CPU time.

### Storage sweep

With `--storage`, a seed is one case of 20 to 50 s on 3 to 6 nodes per site, under the same workload and checks. `--server PATH` runs the
cluster with another build.

| Case | Share | What the seed selects |
| --- | --- | --- |
| One to three faulty disks at a site | 76% | The other site up, down or cut; a further node stale or not; the other nodes restarted or not; the witness up, down or faulty; a kill or a graceful stop; the order of the starts, with gaps of up to 3 s |
| A faulty or restarted witness | 12% | The witness forgets a grant of which the other site has not heard, and the site with the grant dies |
| A rolling restart, a wiped site that was in sync, or a power loss after which one machine stays dead | 12% | The order of the starts |

A faulty disk is old, empty, or unmounted and later put back. Or one of its files, of any type, has a flipped bit, is truncated or deleted, or is
replaced by an old copy or another machine's, while the process runs or is stopped.

After a fault of several disks the checker searches that site's intact and unmounted disks for the bytes of each request's id and each file. It excuses the
loss of a step only if the step has no `two_site` receipt, follows the last `in_sync`, was not found there (for a step that no answer had shown when a node was killed, an expiry and a bulk void, the step's hash decides), and is never served again. A disk with a damaged log or table
does not count as intact. The checker uploads the files without a copy again, and runs `serafin site recover` if the site has not recovered 8 s after
the workload and `convergence` allows it. The totals count the cases that needed that command, and those in which every copy of a write was destroyed.

### Real machines

SIGKILL keeps unsynced writes, and local processes share one clock. So lost writes, clock skew and full or slow disks
need separate machines, with faults from outside:

```sh
serafin check --cluster cluster/operator/cluster.json --fence-for-audit --duration 5m --rate 100 --recovery-timeout 5m
```

Run it on a machine that has no fault, start it while the cluster is healthy, and restart every process that a fault has stopped.
Stay within the guarantees: a site loses one disk at a time. The journal has [runs with full and slow disks](real-machines.md#faults).

### Scenarios

The tests in [`test/faults`](../test/faults) run under the same checks, and the workload without its bursts, large bulk sends,
files of 8 KiB to 1 MiB, envelope options, lists, feed and status. They also assert what the record alone cannot show, such as a
refusal that must last, or a handoff that must happen.

| File | Faults |
| --- | --- |
| `machine_test.go` | A machine killed, paused, wiped or rolled back, with both sites up and with one alone, then the next machine; restarts; overload |
| `replacement_test.go` | A machine that stays away is replaced while its site is alone |
| `handoff_test.go` | A site killed or paused; cuts; no handoff of a site that the witness reaches or that may be ahead; a lost or wiped witness |
| `catchup_test.go` | Crashes and further faults during catch-up; owed figures against an independent count; a long cut; purges across an outage and a rebuild |
| `files_test.go` | Files held back, cut off in transfer, lost, or damaged on one, two and three replicas |
| `lost_files_test.go` | Every copy of a file damaged: `files_lost` and the state, until a new upload or `accept-lost-files` |
| `operator_test.go` | Drain, fence, declare-destroyed with its report of lost steps, and the rebuild of a wiped site |

A test that reproduces a public bug report of another system has the report's address above it.

### Runs

The journal has the runs of the [random faults](random-fault-check.md), the [storage sweep](storage-sweep.md#runs) and
[independent checkers](independent-tests.md), also of [cluster version 5](independent-check-of-version-5.md). Under CPU or disk overload, faults break the time limits: runs have shown silences of 6 s,
late `single_site` answers, and 429 for a saturated link.

### Not checked here

- The power loss or destruction of a site together with other faults. Only scenarios and the simulation do that.
- More than 14 nodes per site under random faults, apart from one short run with 40.
- The checks marked *faults*, which include all time limits, on real machines.
- Clocks that run at a wrong rate. Only their offsets change.
- A real power cut, or a device that ignores flushes. Tests and a disk's flush counter show that [each write of `commit.log` is flushed](library-review.md#the-flush-of-commitlog).
