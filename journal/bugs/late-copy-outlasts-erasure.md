# JF5: an erasure was reported while a node had a late copy

**Found by** a developer, a model, who tried what the fix of [GE10](erasure-reported-before-cleanup.md) had left open.

**Symptom.** In virtual time, refused requests kept a purged file pinned. The node without a copy finished its pass, and then replaced a holder. After the delete the status showed no pending erasure, and that node's disk still had the bytes.

**Cause.** A node waited only for the deletion of its own copies, and nothing told it that its search had become outdated.

**Fix.** From cluster version 6, a pass waits until no node of the site has the overdue files that it has found. A node that is asked resets its watermark if a repair has given it one of them since its own search, and so repeats its pass at once.
It also does so if it has deleted any copy that was repaired since that search.

**Failed attempt.** Without the last rule the test still failed: with a short grace period, the copy came and went between two questions.

**Test.** `TestErasureIsNotReportedWhileANodeHasALateCopy` fails without the fix.

**Cost.** A node can run a further pass after a repair or a move. While a node is down, the passes of the others do not finish if they have found overdue files; that node held back the site's watermark anyway.

**What remains.** A handoff or a fetch from the other site stores a proven file as an upload, which is exempt for one grace period. The next pass erases it. [PB3](erasure-status-ahead-of-disks.md) covers the copies that no search finds.
