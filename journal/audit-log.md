# The audit log

After a trial's wrong purge, nothing said which token had sent it. The log must be at both sites, survive seeding and merging, precede every effect, and not block
the commands that repair a cluster. Nothing here was timed; round trips are counted from the protocol.

## Where the records live

| Option | For | Against |
| --- | --- | --- |
| The token id in the purge's log entry and tombstone | Atomic, and no further round trip | Covers only purges. Needs a new index by time, and rules for seeding, merging and backup. |
| The site map | Exists | Each site has its own, and it must stay small. |
| A grow-only set, like the key changes | Works without any quorum | Every node holds everything, and a mass purge has millions of records. |
| Steps of a few envelopes | Compact | Hot keys, a limit of 2,000 steps, and a home that may be down. |
| One envelope of a reserved tenant per record (chosen) | Replication, seeding, merging, paging and the index exist. Either site can create alone. | Two more round trips per purge, and the rows of an envelope per record. |

The tenant's name is not UTF-8, so no token can name it. The title is the record and the status the outcome, so a list page needs no further reads.
The record's id is drawn until it falls into the target's shard. Otherwise a purge would depend on a second shard.

## Before or after

A record after the operation misses a purge that answers 503 and applies later. So the record comes first, and needs a `two_site` receipt. The outcome is a second step, which may be missing.

That would have let any token with `purge` fill the disks by purging unknown ids. A rate limit with 429 would have hidden the 409 of a mass purge under retention.
A key per token and target bounds nothing for invented ids. So the shard first evaluates the purge as a dry run, which costs one more round trip away from the home.
Only a purge that would be appended gets an unlimited record. Refusals have a budget per token and node, with a count of the omitted ones.

A full disk refuses steps but accepts purges, which free it. The first design would have blocked those behind their record, so records are exempt too.

## Operators

`site recover` and `site resume` run when no shard answers. Skipping their records would omit the most dangerous commands. They go to a spool file first, and
a goroutine repeats the idempotent create until it is `two_site`. The second copy in the configuration directory survives a wiped data directory. An idle node sends nothing.

A key command posts to every node, which made one record per node. Such records now derive their id from token, operation, target and hour, and the create's idempotency merges them.
Their outcome can only become `succeeded`, because a refusal of one request says nothing about the next.

The first version recorded a refusal for every command, because the request for a deadline is answered with 400. A test that counts the records found that.
A random fault schedule found that the dry run panicked on a starting node, which has no store. And the record of a rotation was the first command that named the new seal key,
so it blocked a replica without that key. Commands with only audit records now name no key.

`TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt` needs a purge that site a has appended behind a blocked log. Sent to site a, the purge now stops at its record.
The test sends it to site b, which leads to the same state; its assertions are unchanged.
