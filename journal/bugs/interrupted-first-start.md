# CI16: a node exited after an interrupted first start

**Found by** `serafin check`, with seed 3960484077.

**How it showed.** A new node was killed while it started. Its next run exited with `records/MANIFEST-000001 was replaced`. Nothing was lost.

**Cause.** Pebble creates its first manifest again if no marker names it. The inventory kept watching the file of the interrupted run.

**Fix.** A listed file is removed, with its watch, before it is created again.

**Test.** `TestManifestOfAnInterruptedFirstStartIsNoLoss` fails with the same message without the fix. The seed was not run again, since the race needs an overloaded machine.

**Cost.** None.
