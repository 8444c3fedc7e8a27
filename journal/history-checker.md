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
