# Disk counters

## The problem

A disk counter travelled only on Raft messages. When two or three nodes of a site were restored together, nobody who knew better was
asked: 21 of 23 runs gave false 404s, backward reads or second seals. Each node also kept only the last disk that it had seen of another,
so one start on an unmounted directory erased the evidence. This page is argument and tests, except where it gives numbers.

## What is compared

| Form | Failure |
| --- | --- |
| The current counter against the highest seen | New writes carry an old disk past the evidence. |
| The counter at start against the highest seen | The node's own new publications convict it. |
| The same, publishing nothing until the node is checked | A copy taken in that time, during which the site accepts creates, is never found. |
| Any single counter | After a recovery on a copy, the abandoned original has the higher counter, and passes if it returns. |

So each start begins a *run*, numbered by the time or by one more than any known run. The disk lists where each run ended, from the last
checked one on. An observer keeps the highest counter per node, store id and run, and decides nothing. The disk is behind if any observation
is not in its list. That verdict is stored until the node is checked.

The first version judged each store id by itself, and the random storage faults found the hole (seed 109): a site ran on empty directories, was rebuilt and took
`two_site` writes. Its original disks then returned as `Current`, and it answered 404. So a later run that wrote to another disk also convicts. A node that was
never admitted writes nothing, and convicts nothing.

## Fresh and stale evidence

An observer with no higher counter may have stopped hearing the node early. A timeout cannot tell: a power loss at time t, and a cut at t with
a copy taken at t, leave every disk and every observer in the same state. Two ideas failed on that copy: a counter that also ticks while idle,
and a flag that the node sets when it loses contact. Both only shorten the window.

`Current` therefore needs a positive sign of the end of every unchecked run: the final publication of a graceful stop, or the kernel closing the
control connection within 600 ms of a message. A process that closes that connection itself, as in a one-way cut, first sends TLS's `close_notify`. The sign
is kept in memory only, so a restarted or restored observer never gives it. A silent power loss gives only `Compared`.

An observer counts only if it holds a run from before those in doubt, since a wiped peer has heard the new run too. The exception is a party to which the
disk has never published, as during an upgrade.

Two cases remain that no counter can show: writes of the last 100 ms, and a whole run during a cut from every observer that is then undone.

## The witness as the only observer

Cut both sites from the witness, copy a's disks, sign, kill both, restore a, and start it alone. The witness's counters gave `Compared`, and the
site made second seals. The same happened with a killed witness and `confirm-disk`.

| Rule | Result |
| --- | --- |
| The disk records that two heartbeats to the witness are unanswered (chosen) | Copies taken from 0.6 to 0.9 s after the cut on get `Stale`, also of an idle node. One write per outage. A lone site that stops during an outage of the witness now needs `site recover`. |
| The disk's counter is far above the witness's | No threshold fits every load, and an idle copy passes. |
| The witness heard the peer for longer | Adds nothing: the peer then relayed the counters. |
| Require `Current` of a group without a grant (also chosen, later) | Closes the rest of this case for an attached site. No site then resumes alone after both lose power at once. See [the decision](shard-confirmation.md#what-the-evidence-cannot-show). |

What remains is undecidable. Site a runs alone under a grant. In run 1 it loses power at time t. In run 2 it is cut from the witness at t, its disks are copied before
they record that, it goes on, and a is restored. The witness has received the same messages in both runs, and a's disks hold the same bytes.
Site b is down. Any rule that serves after run 1 serves after run 2.

## Private envelopes on unmounted disks

Site a ran in isolation, a1 died, and a2 and a3 created and signed more envelopes. They then started unmounted. Site b held a takeover, so a was
seeded again and a1's replicas were merged: false 404s, and second steps of one version. No observer outside the site has counters from that time,
but a1's replicas have a detach number that b has not seen closed. Such a number, or an open mirror at b, now makes the shard wait for its disks.
With all three disks gone nothing tells the isolation from a power loss, and a wiped site that was in sync must be seeded unaided.

| Evidence for that last case | Why it is not used |
| --- | --- |
| The peer and the witness did not observe the stop | True also of a site that was in sync when its machines were destroyed. |
| The peer lost contact before the witness, or the reverse | A cut from both at once shows neither. |
| A file outside the data directory, written before the first isolated create | [Built later](anchor-file.md). It catches unmounted and restored volumes, but not replaced machines, snapshots of whole machines, or a read-only configuration directory. |

"Every voter's replica is in a quarantine" also allowed a rebuild after copies had accepted creates and were then swapped for the originals.
A replica from a disk that lacked writes to its own store id no longer counts. Clearing that mark when the node is checked failed for 1 of
12 shards, because the check came before the last replicas reached the quarantine.

## Cost

Publishing to everyone would be 800 calls per second on each of 80 nodes. Five nodes of each site follow a node's counter. Every 100 ms with a write, it goes to two
of each five and to the witness: 50 calls per second, whatever the size. The first follower is the failure detector's partner, so the 600 ms rule needs no
heartbeat of its own, and an idle node sends nothing. Observers save at most twice per second.
