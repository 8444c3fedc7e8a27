# HL5: a tenant's released holds made every `tenant set` time out

**Found by** an independent tester of the fixes of holds, a model. The fix of [GS5](release-of-old-tenant-hold-has-no-effect.md), which keeps all releases, caused it, so no release has it.

**Symptom.** With 256 shards, commands timed out after about 900 names of 250 bytes, or 3,200 of 24 bytes. Another tenant's creates got 503, and nodes reached 1.2 GiB.

**Cause.** Each command read the whole policy from every shard, wrote it to every log, got it back, and joined all copies. It called all shards at once, and reported progress only at the end, so the watchdog failed it and the client repeated it.

**Fix.** A command sends the active restrictions, and only the releases that some shard lacks. A shard omits from its reply a policy whose SHA-256 the caller knows, and the caller joins each distinct copy once.
Quota measurements and lists use the same read. At most 4 MiB of policies are in work at once, and each shard's answer counts as progress. Nodes of release 0.3 ignore the digests and send the policy.

| The finder's script after the fix | Single commands | The other tenant's slowest create meanwhile |
| --- | --- | --- |
| 1,683 names of 250 bytes, near the size limit | 5.5 to 6.7 s | 0.4 s |
| 3,960 names of 24 bytes | 3.2 to 3.5 s | 0.2 s |
| Control: 198 reused names | 0.8 to 1.1 s | 0.4 s |

One earlier run with short names failed after 792 names, with shards that had no leader, while the machine's load average was about 600 on 32 cores. It had no control beside it, so overload is the likely cause, but unproven.

**Tests.** `TestUpdateSendsNoReleaseThatAllShardsHave` fails without the fix. `TestRepliesOmitOnlyAPolicyWithAKnownDigest` covers the new fields.

**Cost.** Each read of tenants first asks shard 0. A policy is still one row, which each replica rewrites, so the duration of a command still grows with the names, up to the limit of 512 KiB.
