# K40: a node without a rotated seal key panics

**Found by** a review of the code, by a model.

**How it showed.** On 5921ca7, a node that had lost the key and could not store it again panicked with `shard 2 seals with key ...`.

**Cause.** A follower looked for the key only when it applied a command, and waited for 30 s at most.

**Fix.** A follower drops an append whose key it has not stored, and fetches the key in the background. If the command is in its log already, that replica waits without a limit and the log names the key. A stop during that wait exits with 1 and a message.

**Tests.** `TestNodeWithoutTheSealKeyKeepsRunning` fails on 5921ca7 with that panic, and passed ten times with the fix. `TestLostSealKeyIsAwaitedUntilItArrivesOrTheNodeStops` covers the wait.

**Cost.** Followers scan the top-level fields of each command. Right after a rotation, a step can wait until one follower has stored the key.

**The second half is false.** Followers do discard the result of `installMap`, but a failed fsync never returns there: Pebble calls `Fatalf`, which ends the process. `TestFailedSyncOfTheMapEndsTheProcess` shows it, on unchanged code.
