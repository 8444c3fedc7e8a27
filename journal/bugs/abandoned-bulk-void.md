# HC9: An abandoned bulk void ended later rows

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** A void that waited at a paused node ran after its command had exited with 0, and voided 30 rows that were created since.
- **Cause:** The node listed the rows although its client had disconnected.
- **Fix:** After each list, and before it voids that page, the pass checks that the client still waits. So a pause between the check and the voids affects only rows that existed during the call.
- **Tests** (failed without the fix, pass with it): `TestRowsListedAfterTheClientLeftStayOpen`.
- **Rerun of the tester's case:** The later rows are open.
- **Cost:** The node must see the disconnect. A request that a proxy or a cut route delivers late, with its connection open, still runs.
