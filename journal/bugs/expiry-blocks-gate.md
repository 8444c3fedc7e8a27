# N50: envelopes that expire during a file catch-up stop signing

**Found by** an independent tester of the record channel, a model.

**How it showed.** When 600 envelopes with owed documents expired, 168 of 240 actions on other envelopes failed.

**Cause.** The entry of an `expire` step listed the envelope's owed files, so the shard's log stood at the peer's gate until they had crossed.

**Fix.** From cluster version 2 the entry lists no file. The gate exists for `two_site` receipts; an expiry has none, and no step follows it. The files
stay on the owed list, and a read still checks them. The simulation now requires that each file of a mirrored expiry is present or owed.

**What failed.** With only that change the simulation passed and the tester's script failed as before: a restarted site doubts all its files, and its gate added
them by itself. It now omits them for an expiry.

**Tests.** `TestExpiryWaitsForNoFileThatThePeerOwes` fails without the first change, and `TestExpiryOfEnvelopeWithOwedFileBlocksNoSigning` without the second.
In the script 0 of 1,152 actions failed.

**Cost.** None measured. The stall remains until a rolling upgrade has ended.
