# GH6: a consumer at one site missed `duplicate_of`

**Found by** an independent tester that checked recorded histories, a model.

**Symptom.** After a link cut in which both sites had accepted the same keys, 6 to 13 of 60 duplicates were in no event of a consumer that followed the catch-up at site a.

**Cause.** The site's own create [was no longer final](resync-ends-finality.md), and the feed took an undecided envelope for an absent one.

**Fix.** That of GH7. A new leader also forgets the confirmations that its group has not committed, so the feed now stops before a create while another create of its key is undecided. The script reports all 180 duplicates.

**Cost.** Such an event can arrive one round trip later.

**Tests.** `TestFeedWaitsForAnUndecidedCreateWithTheSameKey`, `TestGrantedStepStaysFinalAfterResyncAndTheNextDetach`.
