# PD6, PO4: an envelope whose files were slow to check could be read but never signed

**Found by** an independent tester of the clients, a model. Release 0.3 has it too.

**Symptom.** With slow disks on all nodes, every repeat of a signature got 503 if the envelope's large files took over 60 s to read, or its small files over 2 s.

**Cause.** A write's lookup had a fixed timeout. A repeat could reuse only the check of a large file, and only for 60 s, so the first had expired when the last ended.

**Fix.** After its usual timeout, the query of a write or a gate keeps waiting for positive answers, by 1 s per MiB as for a read, with at least 128 KiB per file. A negative answer ends that wait, so a hung disk beside a missing copy delays no fetch.
The node that asks keeps the intact files under the write's check id, for a minute plus four times the duration of the check. That covers the later checks of the same write at both sites.
A repeat joins the running query, and asks only the indexes for the files that are done. The pins of a seal and of the other site's check now carry the id too. Below cluster version 6, a node still abandons the small files of a lookup after 2 s.

**PO4,** found by an independent tester of the fix of [JF1](large-write-reuses-file-checks.md), a model: that fix doubled the time to sign one slow file, because each site read it without the check id first.
The other site's pins now have the id, and a check without one skips every large file. With the first version of the longer timeout, a signature that carried a file waited for that check in each attempt, and never succeeded.
A file of 13 MiB at 700 ms per read is signed after 19 s instead of 39 s (one run on processes). The check of a large file no longer overlaps the arrival of the signature's own files.

**Rejected on paper.** One request that lasts as long as its checks, and reuses none. A client that limits the total time would restart the check with each repeat, and never succeed where it did in release 0.3.
The calls to the leader, to the home and to the other site would each need a report of progress too.

**Cost.** The write still gets 503 until its files are read, which can outlast the 30 s for which the Go client repeats. A signature takes up to three checks in series: 205 s in virtual time for files that take 68 s to read.
If a check of several small files took over 250 ms, the repeats of that write rely on it too. With one node down and another's disk hung, a gate waits for the longer timeout.

On processes, 400 files of 40 KiB at 12 ms per read were signed after 10 s, and 16 files of 8 MiB at 700 ms per read after 97 s (one run each).

**Tests.** `TestRepeatsOfAWriteSucceedHoweverLongItsFilesTakeToCheck`, `TestSignatureReadsASlowFileOnceAtEachSite`.
