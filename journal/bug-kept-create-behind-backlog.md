# HT4: kept creates answer 503 at both sites while a `Takeover` is behind a backlog

**Found by** an independent tester of client histories, a model.

**How it showed.** An isolated site acknowledged 20 creates that were in flight, and its peer took over after a bulk send. After the cuts had healed,
all 20 answered 503 at both sites for the 25 s of the catch-up.

**Cause.** The envelopes were born after the `Takeover`'s position, so their home had not moved. But they were born before the `Detach`, so they needed a
grant, which neither the witness nor the peer gives before the `Takeover` is ingested.

**Fix.** From cluster version 3, a confirmation carries the watermark of a `Takeover` without doubt. If it also covers the `Detach`, the peer's mirror is open
and it can take nothing more over. The origin then commits a partial grant, which makes the envelopes above the watermark private. A cold start doubts them
like other private envelopes, and the open mirror is the evidence if the group is lost, as for the peer's full grant.

**Safety.** The model `sites` has the rule, and a mutation for each of its three conditions. The model `recovery` does not have it.
On a throwaway build in which every pending `Takeover` allows the grant, 2,000 seeds of the simulation passed.

**Tests.** `TestKeptCreateIsServedWhileTakeoverIsBehindBacklog` fails without the fix. `TestPartialGrantExcludesAnEnvelopeWithASkippedStep` checks its limits.
In the tester's script all 40 reads succeeded while 2,531 records were owed.

**Cost.** One more commit per shard. The wait remains while either group is recovering, after a doubtful `Takeover`, and for an envelope that was born no later than one with a step which the `Takeover` voids.

**What failed.** Using the watermark alone makes such a step final. The mutation `partial-grant-of-skipped-step` shows it.
