# Replacing replicas and lost groups

## Problem

A replica on an empty disk, or on a machine that stays away, must be replaced without a moment in which the group
tolerates fewer failures than before. A group without a majority must be re-created, but a wrong verdict destroys
writes that only this site holds.

## Order of the configuration changes

With voters A, B and a dead C, and a new replica D:

- **Add, promote, remove** is the usual order and was the first plan. Between the last two steps there are four
  voters and the quorum is A, B and D. If D's machine fails then, the group stops; if it is wiped again, the group
  is lost to the failures of one machine. Built as a variant, this failed `TestRandomCrashesDuringRepairLoseNothing`.
- **Remove, add, promote (chosen for a replaced disk).** The quorum is A and B throughout, as it already was.
- For a machine that is only down, C is removed once D has caught up, just before the promotion, because C may
  return. If C works, D is promoted first.

The map calls a group stable only when a majority of its replicas have applied the final configuration. With the
leader's report alone, the two followers could still have a configuration in which they cannot elect.

## Deciding that a group is lost

- **Count replaced disks in the map.** Rejected on paper. The map lags behind the group: D may be a voter already
  when A is wiped, and B and D then form a working group that the map shows with two of three disks gone.
- **Ask the remaining replicas (chosen).** All must answer. The configuration with the highest applied index must
  lack a majority of existing disks, and must do so for a second. Without the requirement that all answer,
  `TestLostShardIsRecreatedOnlyAfterItsLastReplicaIsDeleted` fails.

Re-creation takes two versions of the map. The first makes every node delete its replica, and the second, after all
have confirmed, creates the new generation. With one version, two empty nodes could start the new group while the
survivor still answers under its lease.

## Results

All nodes in one process, disks in memory, nearly empty shards, on a machine shared with other builds. The figures
show the cost of coordination, not of copying data. Three runs each.

| | Time until full replication | Map versions |
| --- | --- | --- |
| One of 3 nodes wiped, 16 shards | 0.50 to 0.58 s | 9 to 10 |
| One of 40 nodes wiped, 256 shards | 0.64 to 0.73 s | 9 |
| One of 40 nodes stays away, after `ReplaceAfter`, 4 moves at a time | 0.54 to 0.68 s | 11 to 16 |

## Later changes

At first replicas did not move back to a machine that returned, and one that had to share a rack stayed there.
`rebalancing.md` describes the planner that now does both.
