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
