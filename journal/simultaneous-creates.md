# One envelope for simultaneous creates, and creates at a cut

## Problem

In `05315de` one create sent to both healthy sites at once made two envelopes for 98 of 100 keys: each site appended it before the
other's entry arrived. And a create that was appended in the second between a cut and its detection was neither confirmed nor
private, so without the witness it and its repeats answered 503 until the cut healed.

Both are one question: who decides whether an unconfirmed create stays?

## Options

Only the last was built. The others were rejected on paper.

| Option | Result |
| --- | --- |
| The key's hash picks the site that orders it | One round trip and no race. But half of the envelopes that a site accepts are homed at the other, so they stop at a link cut. A forward in flight at a cut also ends as a second envelope. |
| Site a discards b's create and says so in its log | If the link fails just then, b must acknowledge its create, and a must take it after all. By then a's feed cursors have passed its position, so consumers miss the event or get it twice. |
| At a `Detach`, append the unconfirmed creates again | The first position is then confirmed although it was skipped, so `two_site` would be wrong until the second is. It also puts a scan of the log on the failover path. |
| A `Takeover` never voids a create | Simple, but every create in flight when a site dies, and repeated at the other, becomes a duplicate when the site returns. |
| **The origin decides, and the mirror waits for its decision** | The receiving site stays origin and home unless there is a race. The feed has no gap, because the mirror never passes an undecided entry. |

`docs/protocol.md` has the rules. The cost is that a race delays the later entries of b's log in that shard by up to one round trip.

## An accepted envelope must be usable

The first version only kept the creates at a `Detach`. They got receipts, but could not be signed without the witness, since the other site may have
applied them and taken them over. `TestIsolatedSiteAcceptsNewEnvelopes` failed on that. The origin cannot tell a create that the link dropped from
one whose confirmation it dropped, so no rule gives both a usable envelope and no duplicate.

| Option | Result |
| --- | --- |
| Keep every create | No duplicate, but all creates of the 0.7 s after a cut stay unusable. |
| Replace every create by a private one | All are usable, but those of the last round trip before the cut are duplicated: about 1,500 rows of a bulk send. |
| **Replace those after the peer's last message, if no grant comes within 1 s** | Every create sent after the cut is usable, and its first entry is withdrawn at the heal. |

A replaced create leaves a duplicate if the peer did receive it, which takes a one-way cut or an append in the last round trip after the shard's last
message, or if a grant comes over 2 s before the link. The feed reports it. Stalled connections deliver the old shipments first at a heal, so
after an outage the mirror takes no create until a new call has been answered.

## Id epochs

A site on old disks must not reuse the id of an envelope that it has forgotten. An index from key to id would add a write to every create,
and a longer id would change every stored key. So the epoch is combined by XOR with the last 4 bytes of the digest, and a repeat
scans the 12-byte prefix. The filter of stored envelopes hashes only that prefix, so a new key still reads no storage.

## Measurements

On a shared 32-core machine with a load average of 50 to 70, so wall times are noisy. Runs alternated between `4796e42` and its parent.

| | Before | After |
| --- | --- | --- |
| Bulk send of 50,000 rows at b, wall time (s) | 1.45, 1.15, 3.03 | 1.74, 1.65, 2.63 |
| CPU of all six nodes for it, with their start (s) | 14.9, 16.0, 16.1 | 15.6, 16.8, 16.4 |
| `BenchmarkPairBulkRow`, CPU per row on six replicas (µs) | 29.7, 24.7, 32.3 | 34.5, 27.2, 35.3 |
| `BenchmarkPairAction` (µs) | 44.6, 53.5, 51.2 | 55.8, 48.5, 52.8 |
| A key that the filter cannot rule out, `BenchmarkCreateKeyMiss`, one run (µs) | 14.2 for two point reads | 13.1 for one scan |

A bulk send costs 2% to 5% more CPU. Each replica now records a create in one more map, and site a looks up the key of each create of b.

With a 100 ms round trip and 60 keys, a create alone took 108 ms at the median at either site. Sent to both at once, all 60 made one envelope, in 108 ms
at a and 57 ms at b, which answers as soon as a's entry arrives. The slowest took 213 ms, against 118 ms without a race; the cause was not examined.

## Wrong guesses

The simulation found the first three, and a test on real processes the last.

- **"A confirmation of a withdrawn position is harmless, since b withdrew first."** A deposed leader of b had not, and acknowledged the create (1 of 3,000 seeds).
  A confirmation now names the mirror position that b must have reached.
- **"A withdrawn create needs no files."** Site a gates a whole shipment before it learns of the withdrawal. Cleanup at b deleted the
  file, and the shard stopped for good (1 of 3,000 seeds). Cleanup now waits until a has passed the entry.
- **"The `Detach` wakes the waiting creates."** Finality was re-evaluated only after a confirmation, a grant or the expiry of leases, and the leases expire first.
- **"A mirror that waits needs no command until the create is decided."** It never recorded a suspension that arrived later, so the origin never withdrew.
  The simulated link drops messages in a cut, and the real one delivers them late.

## The replacement of in-flight creates was removed

`d371bd3` (with `d2d7917`, and the model of `aaaa4ad`) replaced a create that was in flight at a cut by a private envelope, so that an isolated site could sign it.
On many machines the history checker then found one request with two envelopes in 19 of 378 seeds: whenever the peer had received the original, as after a one-way
cut, a pause, or in the last 15 ms. An origin cannot know that, and the peer may have taken the original over. So accepting the create, signing it in isolation, and
making one envelope cannot all hold. A duplicate is a wrong result and a 503 only a wait, so the create is acknowledged, and its envelope waits like an older one.
