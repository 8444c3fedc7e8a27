# GC4: A session read went back behind an event or a list item

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** The client returned the event of version 2, and then a record of version 1.
- **Cause:** Only receipts and records raised the version cache.
- **Fix:** Events and list items raise it too. A purge event raises it to the version before, because no record has the purge's version.
- **Tests** (failed without the fix, pass with it): `TestSessionReadFollowsEventsAndListItems`.
- **Rerun of the tester's case:** No read was older than an event.
- **Cost:** A long list or feed displaced other envelopes from the cache, which caused [PD5](feed-lowers-remembered-version.md).
- **Rejected:** Raising only cached envelopes would let the receipt of a repeated create cache version 1 after the event.
