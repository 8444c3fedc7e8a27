# Confirming a shard after a cold start

**Problem.** With two or three nodes of a site restored from copies, `05315de` served the old state: false 404s, backward reads and
second seals, also with the other site up. Raft cannot notice, because a majority agrees. When the logs then differed, both sites
halted, including the one that was right, and nothing ended a halt.

## Decisions

| Question | Options | Choice and reason |
| --- | --- | --- |
| Who detects a difference? | The site that is right tells the other; or each checks itself. | Each checks itself against the peer's header. Positions never decrease, so even a stale header is valid evidence, and the right site needs no state change. |
| The hash at a trimmed position | Store it in the header; or verify the next record with it. | The next record. Storing costs a read per confirmation on every replica. |
| Shipments of the run before the restore, still in flight or at the gate | Ignore; or fence. | A random run id in every report. Without it the peer can ingest, and show, an entry after the comparison has passed. |
| A group that is behind | Send it the missing suffix; or retire, seed and merge. | Retire. Confirmed records are trimmed, and one path serves every case. The cost is a full copy of the shard's records. |
| Scope of the hold at the survivor | Everything; or by grant. | Under a grant the witness excludes a takeover by the lost group, so the survivor's homes stay available. A re-seeding therefore waits up to 2 s for a grant. |
| Forgotten detach numbers | Jump by a constant or by the clock; or ask the witness. | Each leader asks once. A constant fails after a forgotten re-seeding, which adds 2^40. |
| `declare-destroyed` without leaders | Refuse; store it in the site map; or keep it in memory. | Memory of each node, because the site map may have no quorum either. After a restart the operator repeats it. |

## Wrong guesses

- **"If the logs agree and no grant is open, old disks may go on."** The simulation failed the feed's checks in 24 of 6,000 seeds: the
  group reused the positions of lost private steps, which a cursor had passed. Retiring only when no voter was intact left the same
  fault after `site recover`, which the storage sweep found. Now every group that is known to be old retires, so its positions jump.
- **"Always wait for the peer's whole log."** With site b restarted and site a restored, b waited for a's `Detach`, which a would not ship
  before b was confirmed. The simulation missed it, because its operator ends every wait. The test on real processes found it. Only a
  confirmed peer's log is awaited now; with any other peer the proof is the counters.
- **"An emptied voter is a missing voter."** An isolated site that restarted with one wiped disk stayed detached for good. A node that is back
  has no disk left to wait for, so `compared` on the two others suffices if the peer covers the shard.
- **"A hold ends when the peer has merged."** After two empty groups, the merge at a can create envelopes of origin b. The model gave
  a 404 at b before its mirror had them. A hold now also waits for the mirror.
- **"Any comparison may set the peer's run."** A delayed call from an earlier run moved the fence back, in 1 of 2,500 seeds. A call now needs a
  higher restart epoch; otherwise the receiver asks, and trusts the answer.

## What the evidence cannot show

At first `compared` confirmed any group whose peer was gone. If both sites lose the witness at once, go on together, and one is then
restored while the other is down, that looks exactly like a power loss of both. A test on real processes got second seals from it, also over
`two_site` ones, with the other site down and with it unmounted.

| Rule without the peer | Result |
| --- | --- |
| `compared` suffices | The second seals. |
| Require `current` | Every power loss of a lone site waits for an operator. |
| Require `current` unless the state holds a grant (chosen) | A site that returns alone after a power loss of both needs `site recover`. A kill or a graceful stop that the witness observes does not. |

An empty peer counts as silent unless its nodes have compared the counters, which needed the verdict `compared_by_witness`. Treating every empty peer as silent
would make the right site wait for an operator whenever the restored one retires first. The model's mutation `unobserved-stop-is-trusted` removes the rule.

A copy that holds a grant still passes, and can seal twice. If the peer returns with later steps, the comparison retires the restored group, and the merge keeps
both branches as a fork.

If site a is an old copy and site b has run unmounted, b's original disks return as `behind`, and the shards wait for `site recover b`. The first version
of the test expected them to recover unaided, and timed out without a wrong answer.

A restored group that `site recover` confirms while its peer is empty or destroyed gets new positions only at the re-seeding or
the declaration. A feed reader between the confirmation and the re-seeding sees no events, because the shard is held.

## Mutations

Within 1,500 seeds the simulation detects the removal of the admission check (seed 63), of the hold (seed 12) and of the retirement of old
disks (seed 8). It misses a comparison that ignores express copies, because its disk counters never fail, so a unit test covers that.

## A lease after both sites have restarted

Two unconfirmed groups confirm each other without waiting for each other's logs. The storage sweep (1 of about 1,700 cases) then read an old version
under the peer's lease: site a had answered from its mirror just before b died, and was restored to a moment before that. A lease assumes that a site
remembers what it has shown. After a cold start it now counts only once the mirror has reached the end of the peer's log.

## New envelopes during a hold

After a plain power loss a follower's uncommitted tail goes to the quarantine. With the peer and the witness both away, the shard could not be confirmed, so the merge
never ran, and its hold refused every create (1 of about 170 random-fault seeds). Envelopes of the unconfirmed run have a fresh id epoch that no quarantined
replica knows, so the hold now spares them.
