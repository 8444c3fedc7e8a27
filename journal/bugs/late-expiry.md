# N21: expiry is a minute late during a catch-up

**Found by** two independent testers, of the record channel and of histories, both models.

**How it showed.** 50,000 rows were listed as `sent` for 68 s after `expires_at`. Another tenant's envelope expired 57 s late behind 5,000 rows whose document its home lacked.

**Cause.** The scan waits for each batch of 128 expiries. Each waited for a receipt that nobody reads, and so for an express copy, or for 3 s for a file.

**Fix.** An expiry ends when its step is final. One whose home owes a file fails at once, and a later pass repeats it.

**Tests.** `TestExpiryDuringRecordCatchUpNeedsNoExpressCopy` and `TestFilesThatTheHomeOwesDelayNoOtherExpiry` fail without the fix. The testers' scripts now measure 0 s and 1 s.

**Cost.** An envelope whose home owes one of its files is listed as `sent` until the backlog or a read has brought the file. While the peer answers, a
home that doubts its files, as after a restart, still fetches them for each batch, for up to 3 s. I did not measure that case.

**Rejected.** Expiring without the files: `declare-destroyed` could then remove a step that the surviving site had ordered.
