# AP2: An upload can get 429 after it was stored

**Found by** a review of the code, by a model. It was not reproduced on a cluster.

**Cause.** During an outage, a stored upload is recorded in a shard. A shard with 16,384 running requests refuses that with 429, which promises that nothing was applied, although the file can be downloaded.

**Fix.** `PutFile` answers 503 `outcome_unknown` for an overload after the file was stored. The 429 for a saturated link, a wrong hash and an excessive size all come before the commit.

**Test.** `TestStoredUploadGetsNo429` covers only the conversion.

**Not changed.** A multipart request stores its files before its step is judged, so they stay after a 4xx until cleanup deletes them. No step lists them. The guarantees now say so.
