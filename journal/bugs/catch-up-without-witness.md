# N52: without the witness, open envelopes answered 503 for the whole catch-up

**Found by** an independent tester of the record channel, a model.

**How it showed.** Kill the witness, cut the link, send 50,000 rows, heal. Actions on envelopes from before the cut still answered 503 after 50 s.

**Cause.** A detached shard needed the witness's grant for those envelopes, and attaches only after its backlog.

**Fix.** From cluster version 3, the peer's confirmation of the open `Detach` is a solo grant (`CommitPeerGrant`). The confirmation counts only after every earlier
`Takeover` is ingested, and the peer appends none while its mirror is open. The leader keeps asking the witness, and only the witness's grant narrows a hold.

Recovery asked only the witness whether a lost group may have acknowledged steps. Four rules now also count the peer's open mirror: the confirmation after a cold start,
the waiver of a missing disk, the loss report of a seeding, and that of a declaration. The waiver used the first replica of the peer that answered. One that lags would hide the open
mirror, so it now waits for all. If only such a replica answers, the confirmation or the seeding that follows still asks the peer's leader.

**Rejected on paper.** An earlier `Resync`: confirmations follow the log, so a step would still wait for the backlog. A flag for the grant at the peer: unlike the mirror
position, no comparison would find that an old disk has forgotten it.

**Tests.** `TestOpenEnvelopeIsSignedDuringCatchUpWithoutWitness`, `TestLaggingReplicaDoesNotHideOpenMirror`, three mutations `peer-grant-*` and four `*-ignores-peer-grant`.
In 5,000 simulation seeds, 387 reached such a grant, and none failed. The model `sites` passes with `-full`.

**Cost.** A site that loses disks while the peer's mirror is open waits for them or for `site recover`, and reports possible loss, even if it never had a grant.
The waiver takes up to 1 s longer while a node of the peer is silent.
