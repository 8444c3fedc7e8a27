# GH2, GK2, GC6: a consumer that changes site in a cut never gets `duplicate_of`

**Found by** three independent testers, of recorded histories, of the core and of clients. All are models.

**Symptom.** Both sites accept one key during a cut. A chain of cursors reads each create at its origin before the sites meet. Neither event has `duplicate_of`,
and no event follows the catch-up, so the application cannot void the second envelope. A consumer that stays at one site is told.

**Cause.** `readFeed` computes the member when a page is read, from what the answering site holds, and delivers each event once. Nothing is logged when the two creates meet.

**Fix.** A site that delivers a create can see that the cursor has passed steps which it lacks. The cursor then remembers the create in an *unchecked range* of its log.
The first site that holds all that the cursor has passed checks the range, 1,024 rows per page, and delivers an event of type `duplicate` for each pair. No replicated rule has changed.

| Rejected option | Reason |
| --- | --- |
| Each site logs an amendment once both creates are final | Every consumer would get the new type, also one that was told. It needs rules for takeovers, seeding and merges. |
| Deliver the create again, with the member | Breaks "each event once", and a consumer that drops known ids drops it. |
| Withhold a single-site create until the sites meet | No signer is notified during an outage. |

**Cost.** A new event type and a new cursor format, from cluster version 6. A consumer that changes site in an outage has those creates read a second time, inside the leader.
A pair can be reported although one of its creates had the member. A cursor of release 0.3 that has already passed both creates is not told.

**Tests.** `TestFeedReportsADuplicateToAConsumerThatChangesSite`. The simulation's consumer and the history checker now require the report (`TestFeedMustReportExactlyTheDuplicates`). The three testers' scripts pass.
