# GL2: a separated half of a site served purged envelopes

**Found by** an independent tester who followed other testers' leads, a model.

**Symptom.** Two of four nodes lost their routes to all other processes, and the operator decommissioned one of them. For as long as the partition lasted, they returned purged envelopes, omitted holds and passed `/readyz`.

**Cause.** A node counted as isolated only if a majority was silent, so both halves served. The half with the site map's quorum replaced the groups whose majority ran in the other.

**Fix.** A request needs a [freshness round](../freshness-rounds.md) with a quorum: a majority of the nodes, or half of them with a majority of the site map's group. A group is replaced only once such a quorum has stored its loss. `/readyz` uses the same quorum.

**Rejected on paper.** Letting any half serve, and requiring a majority for the replacement. Two dead nodes of four could then not be decommissioned, and adding a fifth node would form a majority that misses the other half.

**Cost.** If exactly half of a site is down, with the majority of the site map's group, the other half answers 503 also for the shards that have a quorum in it.

**Tests.** `TestSeparatedHalfOfASiteServesNoReplacedGroup` gets 200 for purged envelopes without the round. `TestAnyTwoQuorumsOfASiteIntersect`. In the tester's script the separated node now fails `/readyz`, and answers 503 to all 13 probes after 45 s.
