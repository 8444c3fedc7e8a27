# Bootstrap, admission, and recovery of the site map

## Problem

A site of empty nodes must start by itself, exactly once, and never over a node that holds data and is only down.
In a 3-node site, two wiped disks also destroy the majority of the site map's own group, which is the group that
would otherwise decide on repairs.

## Options for the bootstrap

The first two were rejected on paper.

- **A majority of empty nodes bootstraps.** Two wiped nodes would start a new site while the third reboots.
- **The lowest node asks all nodes, then sends the first map.** If it is wiped while its map is in flight, it
  finds all nodes empty again and creates a second map. Some nodes then install one and some the other.
- **A unanimous ballot (chosen).** Every node durably promises to install no map of a lower ballot and reports the
  map that it has. The late first map is then either refused or reported.

When a ballot finds a map, it must continue that map, because the promises have fenced its group. That is also
exactly the recovery from a lost majority, so one procedure serves for both. It is safe even if the old group
still works: nodes act only on installed maps, and the newest installed one is kept. Only a version that no
surviving node had installed is lost. Its incarnation numbers are skipped. Code that advances the cleanup epoch
will have to skip epochs in `newRecoveredMap` for the same reason.

The price is that a bootstrap or recovery waits for every configured node. The waiting nodes log this.

The state machine is a compare-and-swap register of whole maps: 8 KB for 3 nodes and 16 shards, 22 KB for 40 nodes
and 256 shards (site a; ids of site b take two more bytes each). A first draft had a request type per change, and
each needed its own guard against late duplicates. The version check covers them all.

## Wrong guesses

- The node that runs a ballot was first chosen from the chooser's cached map. A node with an open promise cannot
  install newer maps of the old ballot, so it could wait forever for a node that it wrongly took to be
  unregistered. Found by review. The choice now uses what each node reports about itself.
- Replicas were first created in parallel to share fsyncs. The host serializes creation, so that was removed.

## Admission

A reply counts towards the majority only if it comes from a registered disk, since an empty disk has seen no
counter. A random bootstrap id tells a disk from before a wipe of the whole site, whose map version can be the
highest of all, from a current one.

## Results

All nodes in one process, with TLS over loopback and disks in memory, so without the cost of fsync. The machine was
shared with other builds (load average 15 to 43 on 32 cores). Three runs each.

| | 3 nodes, 16 shards | 40 nodes, 256 shards |
| --- | --- | --- |
| Empty site until all nodes are admitted | 31, 31, 40 ms | 0.98, 1.61, 1.67 s |
| Then until every group has a leader and three current voters | 105 to 107 ms | 66 to 105 ms |
| Restart of the whole site until all nodes are admitted | 75 to 86 ms | 0.74, 1.64, 1.79 s |

In two 8 s profiles of the idle 40-node site, this package had 30 ms of samples: about 0.1 ms per node per second.
It sends nothing while idle; its one timer looks once a second for shards that the node has started to lead.

Rules removed one at a time, and the tests with real hosts that then failed:

| Change | Failing tests |
| --- | --- |
| No comparison of the disk counter | `TestOldDiskRejoinsAsEmpty` |
| An equal counter counts as behind | `TestRestartKeepsTheDisk` and three more |
| A node keeps the map of an earlier bootstrap | `TestWipedSiteBootstrapsAgain` |
| A majority counts as a complete survey | only unit tests; the ballot itself still requires every promise |
