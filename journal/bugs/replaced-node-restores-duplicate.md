# TA4: a replaced replica restored creates that had been repeated

**Found by** an independent tester of the fixes to cold starts, a model.

**How it showed.** As [HT1](uncommitted-tail-is-merged.md), but the late node returned after its replicas had been replaced. 11 to 43 keys got a second envelope, in 4 of 4 runs.

**Cause.** HT1's first fix covered one kind of source. For the others, only the merging site looked the key up, and its mirror lacked the other site's envelope.

**Fix.** The request says that the create cannot have been acknowledged, and the home's leader then looks the key up too. For HT2, an unacknowledged action of the same group
is restored without its first position, so its event id comes from its new one. No replicated rule changes, and an older leader ignores the field.

**Tests.** `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope`, `TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged` and
`TestRestoredStepWithoutAPositionHasNoOriginalOne`. The tester's script passed both runs.

**Cost.** None.

**A repeat in flight at the home.** A repeat that the home had proposed but not yet applied at the lookup still made the second envelope. From cluster version 4 every replica
looks the key up again when the merge applies, and appends nothing if it finds another envelope. The merge then asks again, and ends once that envelope is final.
`TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope` starts the merge at each of 129 offsets from the repeat, and gets duplicates only at version 3.

## EE1, HU4: a repeat at the other site

**Found by** a developer, a model, who checked what the fix of TA4 had left (EE1). An independent tester of the records, a model, reproduced it on processes of `e7c7479` (HU4).

**How it showed.** If the repeat went to the other site, 8 of those offsets gave the key two envelopes. In HU4 a node died with an unacknowledged create in its Raft tail, its replica was replaced,
it returned and was merged, and the client repeated the create at the other site. That gave a second envelope in 6 of 8 runs. Nothing was lost.

**Cause.** The other site creates under its lease or with the home's denial, and the restored create is a backlog entry. Neither site withdraws a create for a restored one.
The home looked only at its own envelopes, and not at its denials, its express copies or the other site.

**Fix.** From cluster version 4 the home gets the other site's denial of the key before it restores an unacknowledged create. If that site has an envelope, the merge waits until the mirror has it too.
Site a may override its own denial. So it answers a merge only while it is not creating the key, and a merge at site b asks again whenever site b has answered a lookup of the key.
If the other site is absent, the merge waits only for a key that the home has denied or holds an express copy of. No replicated rule changes, and there is no new reason to leave a create out.

| Other option | Result |
| --- | --- |
| Restore no unacknowledged create | Rejected. Dropping steps that only seemed uncommitted has [lost data twice](committed-tail-is-dropped.md). |
| Withdraw the repeat for the restored create | Not tried. The home may have confirmed the repeat before the other site sees the restored create, so it changes the rules of finality. |

**Test.** `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` runs the 129 offsets for both origins, with and without a reported attempt. The tester's script is gone, so HU4 was not run again on processes.

**Cost.** One round trip and one stored denial for each such create. A quarantined replica with a denied key stays until the other site returns or is declared destroyed.

**Later.** This fix exempted held shards, which still made duplicates. [HV1](merge-ignores-repeat-behind-backlog.md) has that fix, runs on processes and the tests of the wait for an absent site.
