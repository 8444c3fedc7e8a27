# K3: a flipped bit in one log loses signatures

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** A node with a damaged `commit.log` formed a majority with a stale one, and overwrote the intact third. Nothing was logged.

**Cause.** A damaged header or a truncation looked like the end of the log.

**Fix.** An inventory names what each file has synced, and a node that may lack any of it does not vote. See [damaged files](../damaged-files.md).

**Test.** `TestDamagedDiskDoesNotOutvoteIntactOne` fails on `05315de` in four of five cases, and passes since 423ab7f. The script found no loss and no wrong answer there,
but reported FAIL: in two cases some reads were still 503 right after the intact node had started.

**Cost.** One more write before each acknowledgement, and 503 until the intact replica is back.
