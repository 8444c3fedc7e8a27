# EA2: a decommission seemed to lose files in overloaded test runs

**Found by** a model that worked on tombstones, in one run of `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes` at a load average of 300. The full log was not kept.
`TestDecommissionWaitsIfThePeerSiteLosesItsFiles` also failed once at such a load.

**How it showed.** After a4 was removed, a node logged that no intact copy of a file was left. Another model later got a 404 in 1 of 10 runs of the two tests on two shared cores,
with processes paused at random and a longer timeout.

**Cause.** The tests were wrong. They destroy all file stores but those of a4 and b4, and expected every file whose bytes they found on the disk of a4.
If a replica is slow, a4 takes the write as a substitute, hands the file off and deletes its copy. The bytes remain in `commit.log`. The tests then destroyed every real copy themselves.

With a1 paused during the uploads, 5 of 6 runs failed, with that 404 or that log line. Each file that was lost in them had bytes only in the `commit.log` of a4, and no entry in its index,
before the decommission began. The disks of the three earlier failures were not kept, so only their symptoms match.

**Fix.** `SelectStoredFiles` reads the file index of the stopped node. Five more tests selected files in the same way, and now use it too.

**Test.** With a1 paused, 6 of 6 runs pass, in which 11 files had such bytes. That variant is not in the repository. Each of the seven tests passed 10 of 10 runs.

**Cost.** None.

**Wrong guesses.** A marker that ends too early under cluster version 3 was suspected first. So was a routine check that finds the files which the tests lose on purpose: for 35 s after the removal none did.
