# Initial placement

## Problem

Messages are batched per node pair, and every pair costs connections. With random placement, a node with 19 of
768 shard replicas and 128 of 5,120 file list entries would share a group with nearly all 39 other nodes. The
layout must also be balanced and must put the three replicas in three racks.

## Options

Only the last one was built; the others were rejected on paper.

- **Rendezvous hashing.** Balanced only statistically, and every node is every node's neighbor.
- **Consecutive nodes on a ring that alternates racks.** Few neighbors, but with racks of 14, 13 and 13 nodes two
  nodes of one rack meet where the ring closes. Skipping one of them gives another node 4 shares instead of 3.
- **One slot per replica on a ring, sorted by rack; a group takes slots a third of the ring apart.** Slots are
  dealt to nodes in turn, and no rack gets more than a third. Rack separation and balance then hold by
  construction, for any rack sizes. File substitutes are the slots halfway between the replicas.

## Results

Highest number of neighbors of any node, from the package's tests:

| Nodes | Racks | Shards | For shards | For files | Together |
| --- | --- | --- | --- | --- | --- |
| 6 | 3 | 16 | 2 | 5 | 5 |
| 40 | none named | 8 | 2 | 10 | 12 |
| 40 | none named, or 3 | 256 | 4 | 10 | 10 |
| 40 | 4 or 8 | 256 | 4 | 9 | 9 |

In all of these, leader counts differ by at most 1 and shard replica counts by at most 2.

The cost: a dead node's leaderships fall on at most 4 nodes, and those 4 are the only sources for its repair.
The targets of a repair are the least loaded nodes, so repairs add neighbors.
