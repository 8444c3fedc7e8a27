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

## All rules for creates in release 0.3

S and T are the two groups of a shard, as in the [record protocol](../docs/protocol.md).

When T ingests `Takeover(p)`, it voids its own steps after `p`, none of which was acknowledged, and detaches.
[Creates](../docs/protocol.md#creates) and [doubtful takeovers](../docs/recovery.md#cold-starts) are exceptions.
If T learns of a `Takeover` that is behind a backlog of S, it detaches at once, keeps no unconfirmed create, and forwards the requests for its older envelopes.
T's confirmations carry its watermark. Once T has ingested the `Detach`, S commits a *partial grant*: the kept creates
above that watermark become private, except up to the last whose envelope has a step that the `Takeover` will void.

An id is its origin and a digest of the tenant and the idempotency key. A repeat looks its key up by the first 12 of the digest's 16 bytes.
The next 2 are the origin's *id epoch*, which is new after a cold start or a seeding. The last 2 are a check value over the cluster, the tenant,
the rest of the id and the origin's *id generation*. An unknown id with a valid check value answers 503 `envelope_missing` instead of 404, as does
1 in 32,768 random ids. `site acknowledge-loss` and `declare-destroyed` raise the generation. Ids from cluster version 1 have no check value.

Only the origin decides whether an unconfirmed create stays. It decides once, and its confirmations carry the result.

| First event at the origin | Result |
| --- | --- |
| It appends a `Detach` by itself while a request for a create waits, and neither after a cold start nor for a known `Takeover` | Kept. T applies the create even while it skips the entries around it. |
| It ingests a `Takeover` that precedes the create | Voided, like any step. |
| T is replaced before such a `Takeover` arrives, and has since sent an express copy with the same key. | Voided. |
| It is site b, and ingests an attached create of site a with the same key | Withdrawn. The request gets the receipt of a's envelope. |
| It ingests a create with the same key that T appended while detached, or before a `Detach`. This needs no cold start of the origin since its own create, and no [doubt](../docs/recovery.md#cold-starts) at T. | Withdrawn. The request gets the receipt of T's envelope. |

Before S keeps creates because T is gone, it asks the witness, unless its mirror is open or the witness is silent. A takeover above its `closed` counts as a known `Takeover`,
and the waiting creates get 503. After an error, or 1 s without an answer, S keeps them.

T's mirror waits at a create that its own `Takeover` or create can void, until a confirmation shows the result. That takes at most
one round trip while both sites are attached. A later `Takeover` by the origin shows that it can no longer withdraw the create. A kept create is not private: T may have taken it over, so its reads and actions need T or the witness.
While S is fenced, and for 3 s afterwards, it neither detaches from a T that seems gone nor creates without T.

### Denials

Under an unexpired lease of T, S appends a create at once, and T's confirmation decides on it.
While detached or without such a lease, S asks T for a key before it creates. T answers with the envelope, or commits a *denial*, which bars the key at T until T's next `Takeover`.
S uses that answer only until its own next `Detach` or `Takeover`. If T is absent, S does not ask.

A key is *in doubt* at S if S has denied it, or if the request [says](../docs/api.md#repeating-a-create-at-the-other-site) that T may have it, in which case S denies it too.

| State of T | A key in doubt |
| --- | --- |
| Answers | Site a creates it once site b has denied it. Site b forwards it to site a. |
| Taken over since any denial, not [doubtfully](../docs/recovery.md#cold-starts), and has not returned since. Or declared destroyed | S creates it. |
| Otherwise absent | 503 `key_in_doubt` |

If a cut drops the reply with site b's denial, both sites have denied the key, so both answer 503.

T has *returned* once S has accepted a report of its group. S commits that.

T also denies a key that it holds only as a create which it has not kept, and which a pending `Takeover` of S will void. That `Takeover` must not be doubtful,
and T must have no grant and not be recovering. T forwards its own repeats of that create to S. While T may hold such creates, site b asks T for a key in doubt before it denies it.
