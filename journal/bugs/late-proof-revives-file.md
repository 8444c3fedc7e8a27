# QF1: a file that is deleted between a proof and the write that relies on it exists again (open)

**Found by** reading the fixes of [PB6](fetch-revives-purged-file.md) and [PM2](handoff-uses-old-proof.md). It is shown on the file service alone, not on whole nodes.

**Symptom.** A download gets 404 for the file of a purged envelope, and later downloads get 200 for one grace period. Nothing is lost.

**Cause.** A fetch renews its copies as uploads after a search has found that the file exists. A handoff writes a batch as uploads after such a proof. Nothing orders that write against a purge, a delete or a 404 in between.
For a fetch of an evicted file, a purge and a download must fit into one search's reply and one message inside the site. For a handoff, a round of cleanup must fit too. A sweep of 15 purges over a promotion at a node with 250 ms of delay did not hit it.

**Open.** No fix was built. These were considered:

| Rule | Objection |
| --- | --- |
| Search, write the copies as uncertain, search again, renew | A purge during the write, which is long for a large file, gives 503 for a whole grace period. Each fetch takes another search. A download that reads the copies before the write and the shards after the purge still gives the 404. |
| Write as deleted, and raise the copies to uncertain between two searches | That shortens the first window to one write. It needs a new kind of renewal, and two more rounds per fetch. The slow download remains. |
| A node refuses the renewal of a copy that it has described as deleted | One renewed copy is a proof, and a download does not wait for a silent node. |
| Never renew | Cleanup confirms the copies after its own search, with the same window, but the file would exist only until the next round. A fetched upload that no envelope lists would have no proof at this site. This is left to try for files that a reference has proven. |

**Tests,** marked as known bugs. `TestPurgeAfterTheLastSearchOfAFetchStaysInEffect`, `TestDeleteBetweenTheProofAndTheWriteOfAHandoffStaysInEffect`.
