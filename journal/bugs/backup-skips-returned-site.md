# QM7: the backup completed runs without asking a site that had returned

**Found by** an independent tester of the fixes, a model. The fix of [QC2](backup-stalls-beside-silent-site.md) widened an older window.

**How it showed.** In a link cut, site a was paused for 25 s, and then acknowledged 40 creates. A run of `backup run --follow` that began 23 s later was complete, and lacked all 40. Later runs stored them.

**Cause.** The client skips a node for up to 60 s after a timeout. These penalties outlasted the run, so later runs left out the site without a request.

**Fix.** Every run starts by clearing the penalties. Within a run they apply as before.

**Test.** `TestRunScansSiteThatTimedOutInPreviousRun` fails without the fix. The finders' scripts of QM7 and QC2 pass.

**Cost.** Every run waits for silent nodes again: one timeout for a single node, and two for several. A timeout is 5 s for a dial, and 10 s for a paused process. A run beside a silent site of 12 nodes took 10.5 s; the default interval is 15 s.

**Limit.** A run that has met the timeouts itself still skips the site until the penalties end, and prints its warning.
