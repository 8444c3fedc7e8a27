# GX2: one throttled upload ended a backup run

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** With 503 `SlowDown` for one upload in 100, nine of nine runs failed within a second, whatever `--retry-timeout` was.

**Cause.** The library repeats only a seekable body, and the encrypting reader was none. Every failure of the store is fatal for a run. The fix of GX4 made the body seekable, which gave only three quick attempts.

**Fix.** The repository repeats each write, deletion, listing and read for `--retry-timeout`, with jitter and a delay that doubles up to 4 s. A listing continues after its last key. Only status 408, 429, 500, 502, 503 and 504 and failures of the network count, so a full or read-only repository still fails at once. An object that fails while the store serves another is still [unreadable](unreadable-object-blocks-restore.md) after 4 s. The finder's script passes.

**Tests.** `TestTransientFailuresAreRetriedUntilTimeout`.

**Cost.** A command whose store goes down fails only after the timeout.
