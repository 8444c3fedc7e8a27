# NI5: the test of popular files failed now and then

**Found by** the test suite, once. Sixty further runs passed.

**Symptom.** `TestPopularFileIsRarelyTransferredInsideTheSite` counted 74 read messages instead of the usual 32.

**Cause,** by reading. The test first downloads 64 random files, each of which holds one of the counter's 1,024 slots for a second. A measured file that hashes to such a slot is not counted until it expires.

**Fix.** The test lets the slots expire before it measures. Its limit is unchanged, and so is the product.
