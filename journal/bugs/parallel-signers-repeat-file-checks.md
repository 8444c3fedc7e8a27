# GT2: the parallel signers of an envelope with many documents got no receipt

**Found by** an independent tester of load and limits, a model.

**Symptom.** With 400 documents of 400 KB on three cores, none of 100 simultaneous signers had a receipt after 50 s, and 27 to 47% of another tenant's requests failed. One after another, the same signatures took 10 s.

**Cause.** Every attempt made both sites read every file. Checks of a file of one chunk shared no read, and a lookup outlived its request.

**Fix.** A lookup takes the result of any read of the file that began after the lookup arrived, and otherwise waits for the running read and shares the next (`syncutil.SharedRuns`). So the more lookups wait, the more of them share a read, and no check gets older.
A lookup reads no further small file once its sender has stopped waiting.

**Rejected.** `singleflight`, which gives a request a read that began before it. A charge for the bytes in admission was not needed for this case: the node that admits a signature does not know its envelope's files.

**Test.** `TestConcurrentChecksOfASmallFileShareOneRead` counted 100 reads for 100 checks before the fix. In the tester's script all 100 signatures took 1 s, against 16 in 50 s, and 2 s with 500 documents of 1 MB. The other tenant had no failure (one run each, three cores).

**Cost.** A check that arrives during a read of the same file waits for up to two reads. Signatures of different envelopes share nothing, and are still admitted without regard to their files.
