# The witness and its disk

## The problem

The witness keeps four numbers per shard. If it forgets a takeover and then grants to the other site, an envelope forks.
It should also hand off after its own restart while one site is dead, when only one site can answer its query. This page is argument and tests, not measurement, except where
it gives numbers.

## One site's evidence is not enough

The first design granted on one site's answer if that site had seen no later counter. That was wrong. Cut b from the witness, copy the
witness's disk, cut a from b, seal at a, kill a, restore the copy: b has seen nothing later, takes over, and seals again (5 of 5 runs). The unit
simulation had missed it because it drew only rollbacks that both sites could detect. It now draws any.

No rule can tell that disk from a current one, so each run waits for both answers, or for `confirm-disk`. The price: a witness that restarts while a site is
down hands off only with an operator. The counters below remain as a check of the operator's word. The confirmation is not stored, or a copy would carry it.

## Guards of the operator's commands

`declare-destroyed` raises the numbers that keep the survivor from a takeover, so during a plain cut it forked envelopes.

| The other site | Result | Reason |
| --- | --- | --- |
| Answers this site | Each shard decides | Only an empty group has anything to give up. |
| Has one node that the witness hears | 409 | A majority rule would give up a surviving disk. |
| Is fenced, and runs | 409 | Its disks are intact, and `resume` would fork. |
| Unknown: the witness is unreachable, or started under 2.5 s ago | 503 | This site may be the one that is cut off. Without the witness it gets no grant anyway, and an empty one suffices, so there is no override. |

A site that is cut from both others still looks destroyed. Only the operator can know.

An operator's fence uses the consent protocol of the automatic one, whose call now passes a fence. If the peer does not answer, the witness lets the first
claim win, from memory. A site that reaches neither may be fenced: it may be the isolated one, which an operator wants to stop.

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

- With a confirmed disk, a site gets a grant on one answer only if that answer is its own, a majority of its nodes have presented their counters,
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

## The status of a replaced witness

`/v1/status` first used each node's last heartbeat. For up to 1.5 s after the witness had been wiped and restarted, it still said `in_sync`
and `witness_reachable`. A test that took this as permission to wipe a site left an empty site beside an empty witness, which needs `site recover`.
The first fix sent a heartbeat with each status request and corrected the nodes' sum, which left the metrics and the other site's summary stale.
Each node now drops its state when its connection to the witness ends. A witness that falls silent without that still counts as reachable for up to 1.5 s.

## Tests

Twelve weakened rules were applied to `ledger.go`, one at a time: the model's eight witness mutations (two of them in two
forms), setting instead of raising on the second answer, and one bound for all nodes. Each failed a named unit test. Ten also failed the
seeded simulation, which checks that a takeover excludes every grant of the peer under restarts, wipes and rollbacks.

## Answers in release 0.3

A takeover *bars* the peer's detach numbers up to the taker's `closed` plus 1, since the peer ingests it before its next `Resync`. A [doubtful](../docs/recovery.md#cold-starts) one bars all.

So a site that may have acknowledged steps which the other lacks is never taken over. Each takeover needs a new answer, which holds until `closed` changes or the
site answers the witness's query. After every start, the witness asks the sites for their detach numbers, and for the takeovers that the peer may not have ingested. It grants nothing until both have answered, or an operator has [confirmed its disk](../docs/runbook.md#witness).
A group that is empty or may be an old copy does not answer.

The witness may not know a grant that T gave. Recovery therefore counts T's open mirror as an open grant of S.
