# PS5: evictions of promoted files withdrew the erasure watermarks

**Found by** an independent tester of the fixes of [PB3](erasure-status-ahead-of-disks.md) and [PB6](fetch-revives-purged-file.md), a model. Those two fixes caused it together.

**Symptom.** Without a fault, creates that named evicted files made the nodes withdraw their watermarks and repeat their passes, again and again. A site's watermark advances only while no node's is withdrawn, so a large site might have reported no erasure.

**Cause.** A promotion stores unconfirmed copies and then renews them as uploads. The third copy can arrive after the renewal, and stays unconfirmed. Every delete of a copy that is no upload counted as the delete of a late copy, also the eviction of a referenced file.

**Fix.** An eviction does not count, unless the copy is younger than the grace period (`recordDeletedCopy`). That covers repaired and fetched copies too. The exception is for a delayed request, which may have found the reference before a purge.

**Test.** `TestEvictionOfAPromotedCopyIsNoDeleteOfALateCopy`.

**Cost.** None.

**What remains.** By the code, a node still repeats its pass without a late purge in three cases: cleanup deletes a purged file whose copy was repaired or fetched after the node's search; the node hands off such a copy; or it receives more than 8,192 unconfirmed copies, fetched ones included, between two polls of the leader, which by default are 10 minutes apart.
