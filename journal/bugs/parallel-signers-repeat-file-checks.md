# GT2: the parallel signers of an envelope with many documents get no receipt

**Found by** an independent tester of load and limits, a model.

**Symptom.** With 400 documents of 400 KB on three cores, none of 100 simultaneous signers had a receipt after 50 s, and 27 to 47% of another tenant's requests failed. One after another, the same signatures took 10 s.

**Cause.** Every attempt makes both sites read every file. Checks of a file of one chunk share no read, a local lookup outlives its request, and admission charges the request's 40 bytes instead of the bytes that it reads.

**Open.** No fix has been tried. Planned rule: Share one running check per file of any size, charge admission for the bytes to verify, and drop a lookup whose caller has gone.

**Test**, expected to fail. `TestConcurrentChecksOfASmallFileShareOneRead` counts 100 reads for 100 overlapping checks. It does not cover the admission.
