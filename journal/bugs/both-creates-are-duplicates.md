# PA1, PN4, QB2: both creates of one key had `duplicate_of`

**Found by** an independent tester who checked recorded histories, a model. Release 0.3 has it too.

**Symptom.** One key made two envelopes in a cut. A consumer that read the feed after the heal got two creates that named each other, and by voiding "the duplicate" voided both.

**Cause.** A create was marked whenever the site held another of its key. The API page said that the later one is marked, the OpenAPI text allowed both, and the checker asked only for at least one mark.

**Fix.** A create is marked only if the cursor has passed the other. The checker reports a chain in which every create of a key is marked.
The first version still marked a create whose duplicate was purged, so a new consumer would have voided the envelope that had been kept. The finder saw that by reading, and an independent tester of the fix, a model, showed it on processes (PN4). A tombstone keeps the position of its create, unless it was restored.
That exception was left unhandled, and a further independent tester, a model, showed it with a backup and a restore (QB2): 36 of 40 kept envelopes named their purged twin.
A restored tombstone has position 1, so any row of its site counted as its create. The row must now be the create of that envelope.

**Rejected.** Marking the same envelope in every chain. A chain that got that one unmarked during the cut would learn of the pair only from a `duplicate` event, which programs for release 0.3 ignore.
So two chains can still name a pair in opposite directions, and the manual says to choose by a fixed rule.

**Cost.** One more row read for a create that has a duplicate.

**Tests.** `TestFeedMarksOnlyTheSecondCreateOfAKeyAfterACut`, `TestFeedMustReportExactlyTheDuplicates`, `TestFeedMarksNoCreateAsTheDuplicateOfARestoredTombstone`.
