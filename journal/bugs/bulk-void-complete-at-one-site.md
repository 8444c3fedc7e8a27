# GC1: a bulk void was `complete` while the other site had open rows

**Found by** an independent tester of the clients, a model.

**Symptom.** Site a voided 10,000 rows while site b was down. Within 2 s of site b's start a repeat said `complete`. Site a was then destroyed, and 4,009 to 6,018 rows were open and could be signed.

**Cause.** `complete` came from lists. A complete list proves that this site has the peer's steps, not that the peer has this site's.

**Fix.** A shard marks a page that depends on one site, and a void is `complete` only without such a page. An attached shard already waits for the peer's confirmation of every step that affects the page,
so the mark is set if the shard is detached, or has unconfirmed steps of its last grant, when it reads the page or when it answers. It is also set for a listed envelope with a signed file that either site may still owe,
because a declaration would cut the chain at that file, before the void. The script finds all 10,000 rows voided at site b.

**Rejected on paper.** Marking every page of a shard that owes files: one lost file would then keep all bulk voids incomplete. Making the lists themselves incomplete: they are right.

**Cost.** During a catch-up of records, `serafin void` reports an incomplete result although the rows are voided.

**Tests.** `TestBulkVoidIsCompleteOnlyOnceTheReturnedSiteHasItsVoids`, in which site b had 1,434 of 2,999 voids before the fix, and `TestBulkVoidIsNotCompleteWhileASignedFileIsOwed`.
