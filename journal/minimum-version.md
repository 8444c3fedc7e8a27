# Cluster version 4 as the minimum

## Problem

Release 0.2 (`04f48ff`) could run beside programs of versions 1 to 3. At version 1 no replica verifies itself, so restored disks needed a second set of
rules: provisional anchor stamps, awaited followers, a restart at the rise, a seeder without merges. That code caused 21 bugs, of which OU3 and TS3 were open.

Starting the tracker at version 4 is not enough. Every connection announces the version, so in a prototype an upgraded witness ended all six nodes.

## Design

| Question | Rejected | Chosen |
| --- | --- | --- |
| Old data | Convert it at the first start. One process cannot know that the others have stopped. | The process exits before it writes or dials, until `serafin migrate` has run. |
| What `migrate` writes | The version in each shard's header. Replicas would change rules at different log indexes. | The version file, and the roster file that bars `05315de`. Each is replaced atomically. A leader commits the version through its log. |
| Old rules in a shard | Keep every check of the version. | A leader starts to serve only once its group has committed version 4. Only the code that applies entries checks older versions. |
| A directory in use | The `flock` of the directory, which `05315de` does not take. | Pebble's and the witness's lock files, which every release holds. |
| An empty disk without a version | Assume 4, which ends an old cluster. Require `migrate`, which adds a step to every `node add`. Give the transport a state without a version, which needs a check at each frame. | Before it creates a file, the process reads the first frame of a member's connection and sends none. `migrate` uses the same probe to refuse beside a running old cluster. |

## What else went

Two mechanisms of `multiraft` had no other reader. A follower's promise not to vote for 250 ms covered the leases of version 1 and 2, and
[bounded an election](failover-time.md). The disk counters on Raft frames served the admission at version 1, and cost an fsync at the start of each idle period.
The gain of neither removal was measured.

## Wrong guesses

- **That a migration is an ordinary cold start.** A site that had run alone under `05315de` stayed unconfirmed, because disks without a final counter or an anchor look like
  restored machines. Release 0.2 had admitted them at version 1, without verification. Now a disk that only `05315de` has written counts as having its last writes.
  It still waits for the witness, and any later run convicts a copy from before it. Stamping the anchor in `migrate` would have ended that wait too.
  A whole site that was restored while it ran `05315de` leaves no trace, as under 0.2.
- **That every process can dial.** Nodes need not accept connections from the witness, so it listens for 3 s instead.

## Size

| Lines | Added | Deleted |
| --- | --- | --- |
| Code, with `migrate` and the probe | 686 | 1,175 |
| Generated code | 14 | 145 |
| Tests | 404 | 1,245 |

`test/recovery/migration_test.go` migrates clusters of `05315de`, and of `04f48ff` at versions 1 and 3, with a backlog or dead nodes. `upgrade_test.go` covers
the rolling upgrade from `04f48ff` under load, with the loss of each site while versions are mixed. All run under the history checker.

## A suspected hole that did not reproduce

A model that reviewed the code suspected that old copies of `05315de` disks would be trusted while the intact node is down, because the seen counters are gone. In 20 runs, two of three disks were restored
to before or after the start of a lone run, and the intact node was migrated last. Both sites answered 503 until it returned, and then had every seal: an open grant needs all voters, whatever the disks claim.
