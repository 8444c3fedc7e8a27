# HF1: records of evicted envelopes answered 503 while the store was slow

**Found by** an independent tester of files and the archive, a model.

**Symptom.** With 32 KiB/s from site a's store, each read of a record with a file of 3 MiB got 503 for over a minute, although site b delivered the file at once. A store that hung completely gave 200.

**Cause.** In the [fix of GV3](evicted-record-reads-each-root.md), every byte reset the watchdog of the check, so the check never failed and the peer was never asked.

**Fix.** Only a whole MiB counts as progress. A check that gets less in 2 s ends, as in release 0.3, and the files are fetched like any others without a hot copy.

**Rejected.** Asking the peer whenever a check takes 3 s. Each read of a large envelope on a healthy store would then copy its files to the hot tier.

**Tests.** `TestRecordOfAnEvictedEnvelopeAvoidsASlowStore`.

**The finder's script.** The first read answers 200 after 3 s.

**Cost.** Above 512 KiB/s, a record whose files take over 3 s to read still answers 503 until its check has ended.
