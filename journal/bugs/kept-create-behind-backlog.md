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

**Cost.** One more commit per shard.

**What failed.** Using the watermark alone makes such a step final. The mutation `partial-grant-of-skipped-step` shows it.

## EE4: the cases without a partial grant

**Found by** a developer, a model, who checked what the fix of HT4 had left.

A kept create answered 503 at both sites until its shard had caught up, if it was born no later than an envelope with a step which the `Takeover` voids. The grant was one position, which had to be above every such envelope.

**Fix.** From cluster version 6 the grant lists the births that it excludes, up to 256, and only further ones raise its position. The model `sites` has the set, and the mutation `partial-grant-of-skipped-step` empties it.

**What still waits.** There is no partial grant while either group is recovering, or after a doubtful `Takeover`. The site then does not know which steps the other may have shown.

**Test.** `TestPartialGrantCoversACreateThatPrecedesAnEnvelopeWithASkippedStep`.
