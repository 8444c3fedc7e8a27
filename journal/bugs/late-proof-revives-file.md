# QF1: a file that was deleted between a proof and the write that relied on it existed again

**Found by** reading the fixes of [PB6](fetch-revives-purged-file.md) and [PM2](handoff-uses-old-proof.md). It is shown on the file service alone, not on whole nodes.

**Symptom.** A download got 404 for the file of a purged envelope, and later downloads got 200 for one grace period. Nothing was lost.

**Cause.** A fetch renews its copies as uploads after a search has found that the file exists. A handoff writes a batch as uploads after such a proof. Nothing ordered that write against a purge, a delete or a 404 in between.

**Fix.** From cluster version 6, a proof is announced before its search, and no site rules the file out until the write has ended (`pending_proofs.go`). Such a download gets 503.
A fetch takes a lease of 6 s on a write quorum, which every search intersects. A node applies the renewal only under that lease, so a late one changes nothing.
A handoff marks the file on its own node, which searches ask as a holder. The mark has no part in the origins that other copies get, so it leaves no lasting 503.

The file may still exist for one more grace period, as it would if the write had come just before the purge. But no 404 has preceded that.

**Tests.** `TestPurgeAfterTheLastSearchOfAFetchStaysInEffect`, `TestRenewalAfterTheEndOfItsLeaseIsIgnored`, `TestNoNodeRulesOutADeletedFileBeforeTheWriteOfItsHandoff`.
An independent tester, a model, found that the last one asked only the holder, and that its first name claimed that the delete stays in effect. It now asks every node of both sites.

**Cost.** One more query inside the site per fetch that needs a proof, and per batch of a handoff. A purged file answers 503 instead of 404 during a fetch's search, or for 6 s if its node dies.
A deleted file does so until 2.5 s after its handoff.

**Rejected.**

| Rule | Objection |
| --- | --- |
| Write the copies as uncertain, and search again | A purge during the write gives 503 for a whole grace period. |
| A node refuses the renewal of a copy that it has described as deleted | The search that starts a promotion has done that too. |
| Never renew a file that only a reference proves | Each create that names it would promote it again, until cleanup confirms the copies. |

**What remains,** by the code only:

- A search does not wait for a silent holder, and misses one that has not reported its group. The write of its handoff can follow that 404.
- A node loses its leases in a restart. With a second node silent, a search then misses the proof.
- Cleanup confirms copies, and repair writes confirmed ones, after a search that they do not announce.
- A download can read the copies before the announcement, and the shards after the purge. That needs a referenced file that has no proof at either site and is not in this site's archive.

## QK1: a create pinned unproven copies without a pending proof

**Found by** an independent tester of QF1's fix, a model. It is older than that fix.

**Symptom.** A node missed an eviction, and repair spread its unproven copies. A create at a slow node named such a file while its only envelope was purged.
A download got 404, the create committed, and later downloads got 200. That hit 4 to 6% of the files in the tester's race. Nothing was lost.

**Cause.** `Resolve` pins the unproven copies, and does not join the promotion. The last search of `resolveFiles` accepted a file that only a reference proves. No proof was pending between that search and the commit.

**Fix.** From cluster version 6, that search takes a fetch's lease of 6 s on each unproven file before it asks the shards (`AnnounceReferences`). It ends the leases if it finds no reference. It renews no copy.
No independent tester has seen this fix.

**Test.** `TestCreateThatPinsUnprovenCopiesDoesNotFollowA404`. It gets its unproven copies from a repair, without an archive.

**Cost.** A step that names an unproven file makes one more query inside the site, or two if it is refused. If the file is purged in the next 6 s, it answers 503 instead of 404 until then.

**What remains,** by the code only: the step goes on if no write quorum grants the lease, and it can commit after the lease has expired.
