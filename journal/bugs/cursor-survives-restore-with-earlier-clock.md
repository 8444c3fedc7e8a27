# GL10: a feed cursor from before a restore skipped new events if the clocks had been ahead

**Found by** an independent tester that followed leads from the code, a model.

**Symptom.** A consumer read events while all clocks were one hour ahead. Both sites and the witness were restored with correct clocks, and the logs grew past the cursor.
It was accepted, and its chain skipped 38 of 120 new creates.

**Cause.** `locateCursor` recognized a reused position only by a row with a later time.

**Fix.** A cursor with a time names a row. That row must still be at its position, with that time to within the cursor's 100 ms. If it is absent, the cursor stays valid only if a re-seeding
has continued the log above it, or the tenant has no row between the last re-seeding and the position. No format changes, so the rule covers cursors and clusters of release 0.3. The tester's script now gets 400.

| Alternative | Why not |
| --- | --- |
| Raise the positions in `site recover` | A replicated rule for both logs. It misses a restore that needs no command, and one that has already happened. |
| Refuse only if the next row or the present time is earlier than the cursor's | It misses a quiet tenant whose consumer returns after the offset has elapsed. |

**Cost.** A cursor whose last event in a log was removed, by the resolution of a fork or an accepted loss, can get 400 although it would skip nothing.

**What remains.** With clocks that were set back, a reuse is missed if the new row at that position has the old time to within 100 ms, or if the position now has no row of the tenant and the shard is also re-seeded before the consumer's next read.

**Tests.** `TestCursorIsLostIfAnEarlierTimeReusesItsPosition` fails without the fix. `TestCursorAtALostRowStaysValidAfterAReseeding` guards the exception.
