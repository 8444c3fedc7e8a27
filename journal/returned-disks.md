# Disks that return after an empty start

**Problem.** The storage sweep left shards at 503 in five seeds, although every disk had answered and no step was lost. Each had an open grant,
and a node that had registered an empty directory before its disk came back and went to quarantine.

## One old voter, one current, one quarantined

The counters proved only one of three voters. The reset gives the returned disk a new store id, which discarded its verdict.

| Option | Verdict |
| --- | --- |
| Trust every undamaged quarantined replica | Rejected. Two disks restored from copies would lose the steps that only they had, and seal again. |
| Store the verdict at the reset | Rejected. In seed 404026 the reset began before the first verdict, and during a cut without the witness there is none. |
| Keep the replaced store id's history, and ask the observers about both ids | Chosen. Each publication of such a node grows by 9 bytes, and its answer by a few observations. |

The live voters may lack entries that only the quarantined one has, so confirming them would reuse feed positions. The group retires instead,
and all three replicas are merged into a seed. The rebuild of a group without a majority now demands the same verdict.

Found by reading: a merge could release the replica of an idle shard before the confirmation, which then counted that voter as missing.
A merge now waits for a confirmed shard.

## A voter that the site map had dropped

In seed 400013 a replica was leaving a node when that node registered its empty disk, so the map stopped listing the node in the group.
Without a majority the replica stayed a voter, and nobody asked its node for its quarantine. The rebuild now asks the nodes of all voters.

## A slow start

In seed 411000 a new node served only 5 s after its admission. It had asked a fenced site for key changes; the fence ended, so the node waited for
the timeout of calls that were dropped. It now repeats them after 1.5 s.

## Two findings that changed the checker

- **Seed 505033.** A shard has two voters while it replaces the replica of a dead node. One unmounted disk then cost it its majority, and the merge
  delivered five events again with their ids. The checker allowed that only after several faulty disks.
- **Seed 516002.** A site acknowledged creates that were in flight when it was fenced, as `single_site`, and the other site could not serve them.
  Withholding the receipt was rejected: the create stays, so the client's repeat at the other site would make a second envelope.
