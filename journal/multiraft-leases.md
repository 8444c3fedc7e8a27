# Multiraft: leases, quiescence and failover

## Problem

Reads must cost no message, idle groups must cost nothing, and a dead leader must be replaced within about 0.4 s.
Raft's own lease checks no clock, and its timers cannot stop. The arguments are in `lease.go`, `quiescence.go` and
`election.go`. This entry records the choices and the evidence.

## Choices

These were decided by reasoning about the library's source, not by measurement.

- A follower promises only in answer to a heartbeat that renews a lease, not to every message. A group that serves
  no reads can therefore elect at once.
- Resuming the lease after a failed transfer was rejected: a delayed `MsgTimeoutNow` overrides the promise. The
  leader starts a new term instead.
- Queuing vote requests until a promise ends was rejected as more state. Candidates repeat pre-votes every 25 ms.
- Quiescence is a field of the heartbeat and is acknowledged, not a message of its own. A lost one is then repeated,
  and renewing a lease wakes no follower.
- The commit index is not written alone, but is written with a membership change. Without that, a restarted
  replica could campaign two configurations behind.
- Removing the commit index from a heartbeat keeps a rolled-back follower from panicking, but the leader never
  lowers its match index. The follower reports the loss, and the leader starts a new term. Until it is repaired, the
  follower does not vote for a candidate that lacks the lost index. This is a last defence: it notices only a log
  that ends before the commit index. The disk counter is what detects rollbacks.

## Failover time

`BenchmarkFailover` crashes a leader just after a renewal, reports it down 100 ms later, and waits for the
successor's first command. With in-memory disks, on a machine shared with other builds: median 268 ms and maximum
275 ms in 30 runs; on the final code, 256 ms and 274 ms in 20 runs. The 250 ms promise dominates.

## Do the tests detect a broken rule?

Each change was made alone.

| Change | Result |
| --- | --- |
| The group commit uses `NoSync` | `TestCrashesLoseNoAppliedCommand` fails in 4 of 4 seeds: three report replaced commands, one times out |
| Followers make no promise | 4 lease tests fail |
| A promise blocks campaigns but not votes | `TestPromiseBlocksVotes` fails |
| No promise after a restart | `TestPromiseSurvivesRestart` fails |
| The lease can be renewed during a transfer | `TestDelayedTimeoutNowCannotBreakLease` fails |
| A membership change keeps the lease | `TestMembershipChangeRevokesLease` fails |
| No check of a heartbeat's commit index | `TestRolledBackFollowerIsRepaired` panics in Raft |

The four randomized tests passed with 60 seeds each (`-seeds 60`). The snapshot tests also passed with the sstable
limit lowered to 20 KiB, which the committed tests do not do.

## Faults in the tests themselves

- With `NoSync`, the crash test first only timed out: its crash point was a WAL fsync, which no longer happened. It
  now counts any file operation.
- In 2 of 160 runs a replica restored command 0, which the history lacked. The harness stops recording before it
  clones the disk, so a command can apply in between. A restored command that extends the history is now added to
  it, and every replica must then keep it.
- A run of 100 seeds hung. Pebble's `MemFS.Link` takes its read lock twice and deadlocks with a waiting
  `CrashClone`. The harness now keeps the two apart.
- Under the race detector, two tests with 8 and 36 MiB of commands took 18 s alone, 83% of it outside Go code. With
  them in the suite, one of them failed once and another test once lost its leader. They now use 1 MiB, run
  serially, or advance the byte counter directly.
