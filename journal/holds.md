# Legal holds and retention

## Problem

Once a hold is acknowledged, no purge may take effect, not even one that began earlier. The peer carries out a purge as soon as it ingests the entry,
so nothing can stop one that is ordered. A hold must precede it, or fail. A tenant's hold needs that in every shard, against the purges of both sites.

## Options for the state

Only the last was built. The others failed on paper.

| Option | Defect |
| --- | --- |
| A hold is a step | It changes the version of a sealed envelope. |
| A set of names, which a takeover rolls back like steps | Each change needs an undo record. A merge cannot tell a released hold from one that a copy never had. |
| A counter per name, odd while held; the higher wins | A shard on old disks places the hold as 1, and a later merge brings the forgotten 2. |
| The last writer wins | A late duplicate of a release ends a newer hold. Of two concurrent commands that lengthen the retention, the shorter can win without a confirmation. |
| Retention as (epoch, duration), where shortening raises the epoch | The late part of an interrupted shortening overrides an acknowledged lengthening. |
| The tenant's policy in the site map or the key ring | Nodes cache both, so neither is ordered against a shard's purges. |
| **Per name, the revisions of the latest placement and of the latest one that a release has seen; both merge by maximum** | See the limits below. |

A retention period is such an entry, named by its duration; the longest active one applies. Setting it releases the periods that the command has read.
One join thus serves the mirror, seeding, merging, restoring, and concurrent or interrupted commands. There is no undo, no lock and no coordinator.
Every `PUT` is a new placement, also of an active hold. Otherwise a release in flight could end a hold after its 204.

## Ordering

The mirror applies a change even while it skips steps after a takeover. That removes the undo, but the new home may have ordered a purge first.
Hence two rules: a change is acknowledged only if its site has appended no `Detach` or `Takeover` since, and a former home does not show its own changes.

A tenant's change needs no second entry from the peer. The confirmation carries the end of the peer's log, and once the mirror is there, every purge that the peer ordered without the policy has been carried out.

## Evidence

The simulation with holds passed seeds 1 to 8,300. Each rule was then removed in turn:

| Removed rule | First failing seed, of 2,000 |
| --- | --- |
| Acknowledge only after the confirmation | 1 |
| Apply changes while skipping | 21 |
| Wait for the mirror after a tenant's change | 26 |
| A read waits for its site's own changes | 109 |
| Check the policy when a purge applies, not only when it is proposed | 134 |
| No hold after an ordered purge | 218 |
| Start again after a `Detach` or `Takeover` | none |
| A former home forwards the read | none |

The last two need a takeover, a `Resync` and a purge while one shipment stays lost. `TestHoldThatReachesTheNewHomeAfterItsPurgeIsNeverShown` scripts that, and fails without either.

With the history check `holds`, 80 random fault schedules in virtual time, three runs of `serafin check` (40 s each, 3 to 5 nodes per site) and nine cases of `--storage` had no violation.

## Mistakes

- The first history check failed 10 of those 80 schedules, and the store was right each time. It took a list that shows a hold for a placement at that time,
  so a release that was conditional on an earlier list seemed unable to end it. The two default seeds had passed; only the wider search showed it.
- A purge first left the names of released holds behind. The linter found the unused function, and no test did. One does now.
- `PUT .../holds/a%2Fb` stored the name undecoded, because the HTTP server does not decode a path with an encoded slash. It is now refused.

## Limits of release 0.3

- A revision is the agreed time, or one more than the highest that its writer has seen. Clocks matter only if a shard has forgotten a release and a merge brings it back: that release must not be dated after a new placement.
- A policy keeps 256 released entries. A merge with a copy from before a dropped release makes that hold active again.
- A `DELETE` without `Serafin-Holds-Revision` that is delayed before it reaches a node cannot be told from a new one.
- Nothing completes an interrupted `tenant set` by itself. That would need periodic traffic, for a command whose failure the operator sees.

## Acknowledgements in release 0.3

| Change | Appended by | Acknowledged once |
| --- | --- | --- |
| Of an envelope | The attached home, unless it has ordered a purge | T has confirmed it, and S has appended no `Detach` or `Takeover` since. Otherwise S starts again. |
| Of a tenant | The attached site that received the command, in each shard | The same, and S has mirrored T's log as it was at that confirmation |
| From a merge or a restore | Either site | It is final. |

So nothing is shown that is not at both sites, and a site answers a read by itself once its own changes are confirmed.
A former home with a change of its own forwards the read, because the new home may have ordered a purge before that change arrived.

## Placements from cluster version 6

The first two limits above were bugs ([GL8](bugs/old-release-ends-newer-hold.md), [GL9](bugs/damaged-disk-revives-released-hold.md)), and a repeated placement was a third ([GH4](bugs/repeated-placement-revives-hold.md)).
All came from identifying a placement by a time. Only the last option was built.

| Option | Defect |
| --- | --- |
| The first node chooses the revision | Two histories still compare by their clocks. |
| A random id per placement, and a release lists ids | A job that places its holds again every day grows the policy until it refuses holds. |
| A counter per shard or per run of a shard | A repeat gets a new number at another home, and a tenant's policy has no single shard. |
| **Per name and writer, the latest sequence number and the latest that a release has read** | An entry of about 17 bytes for each start of a node that placed the name |

A writer is one run of the node that receives the request, with a random id. It numbers its placements in the order of their arrival. So a release that has read number n ends only requests that had arrived before that read,
in whichever history they were applied. Both numbers merge by maximum, as before. All placements of release 0.3 belong to writer 0, with their revisions as numbers.

The revision of a name remains, as the condition of a request. With `released_revision` it also summarizes the placements, so a backup command of release 0.3 still stores the right holds.
