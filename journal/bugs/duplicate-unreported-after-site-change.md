# GH2, GK2, GC6: a consumer that changes site in a cut never gets `duplicate_of`

**Found by** three independent testers, of recorded histories, of the core and of clients. All are models.

**Symptom.** Both sites accept one key during a cut. A chain of cursors reads each create at its origin before the sites meet. Neither event has `duplicate_of`,
and no event follows the catch-up, so the application cannot void the second envelope. A consumer that stays at one site is told.

**Cause.** `readFeed` computes the member when a page is read, from what the answering site holds, and delivers each event once. Nothing is logged when the two creates meet.

**Open.** No fix was built. The options:

| Option | Obstacle |
| --- | --- |
| Each site logs an amendment with a feed row once both creates are final | The most promising. It is a replicated rule and a new event type. Release 0.3 documents a closed list of types, and versions that rise by 1, so a reader would have to ask for it. Duplicates that exist already need a scan. |
| Deliver the create again, with the member | Breaks "each event once", and a consumer that drops known ids drops it. |
| Withhold a single-site create until the sites meet | No signer is notified during an outage. |

**Test.** `TestFeedReportsADuplicateToAConsumerThatChangesSite` is expected to fail, wherever the consumer reads after the cut.
