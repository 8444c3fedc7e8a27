# GE12: a quota does not count records

**Found by** an independent tester of edge cases, a model. Open.

**Symptom.** Under a quota of 1 MB, 1,500 creates with one shared document and 50 KB of metadata each all succeeded.

**Cause.** The usage has only the bytes of distinct files.

**Planned fix.** Each shard adds the encoded size of a tenant's steps to its usage, from cluster version 6, with a pass over the existing envelopes like the one that counted the files. Not attempted yet.

**Test.** `TestQuotaCountsRecords`, expected to fail.
