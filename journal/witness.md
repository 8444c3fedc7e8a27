# The witness and its disk

## The problem

The witness keeps four numbers per shard. If it forgets a takeover and then grants to the other site, an envelope forks.
It must also hand off after its own restart while one site is dead, when only one site can answer its query. So it has to
decide from one site's evidence whether its disk is current. This page is argument and tests, not measurement, except where
it gives numbers.

## Finding an old disk

The rule is to compare the witness's counter with the highest that a site has seen. The obvious forms of it fail:

| Form | Failure |
| --- | --- |
| Compare with the current counter | The counter of an old disk rises every second and overtakes the evidence. |
| Compare with the counter at start | A second restart has the same effect. Also, the first reply raises the node's counter above that value, so a good disk looks old. |
| Freeze a counter per shard until the shard has recovered | Two quick restarts make a good disk look old, and the surviving site gets no handoff. |

The witness stores a bound per node instead: the highest counter that this disk can have sent to it. Every heartbeat carries
the node's highest counter, and is checked before any reply. A node that is ahead of its bound marks every shard as untrusted,
and that mark is on disk before the reply replaces the node's evidence. A shard's committed grant counter is checked in
the same way, which covers nodes whose own disks were replaced.

Each run starts its counter at the time in microseconds if that is higher. Without this, a return to a disk that had been
abandoned with a high counter would go unnoticed. A wrong clock only loses this extra check.

## One answer first, the second later

- A site gets a grant on one answer only if that answer is its own, a majority of its nodes have presented their counters,
  and the other site has done so too or has had 2.5 s to reconnect. Otherwise the site that knows less could win by being first.
- The second answer *raises* the numbers to the reported ones. Setting them would erase a grant made between the answers:
  site a answers 0, gets a takeover for 1, then site b answers, and site b could get a grant too.
- Both answers always raise `takeover`, even on a good disk. So if the witness starts during a link cut, a site that holds no
  grant yet may get none until the link returns. Trusting the disk there would give up the only check that needs no counter.

## When a site is gone

Most of its nodes have been silent for 7 of the witness's own 100 ms ticks. After a start, or a time in which both sites were
silent, a site has 2.5 s more: it may only be slower to reconnect than its peer, since a dial can hang for 2 s. The price is that
a handoff after the witness's return takes that long.

## The store

One checksummed file, replaced by write, fsync, rename and fsync of the directory. The whole state is a few kilobytes at
256 shards, so a B-tree library would add nothing. All replies that wait share one save, and a repeated request changes nothing
and needs none. A corrupt file counts as empty. A valid file of another version, cluster or shard count stops the process.

Nodes save their highest counter every 3 s and at shutdown. After a crash of all of a site's nodes, a rollback of under 3 s is
found only through the shards' committed counters.

With 80 nodes and 256 shards, the idle witness used 24 ms of CPU per second on a VM shared with other builds.

## Tests

Twelve weakened rules were applied to `ledger.go`, one at a time: the model's eight witness mutations (two of them in two
forms), setting instead of raising on the second answer, and one bound for all nodes. Each failed a named unit test. Ten also failed the
seeded simulation, which checks that a takeover excludes every grant of the peer under restarts, wipes and rollbacks.
