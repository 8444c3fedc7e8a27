# TA4: a replaced replica restored creates that had been repeated

**Found by** an independent tester of the fixes to cold starts, a model.

**How it showed.** As [HT1](bug-uncommitted-tail-is-merged.md), but the late node returned after its replicas had been replaced. 11 to 43 keys got a second envelope, in 4 of 4 runs.

**Cause.** HT1's first fix covered one kind of source. For the others, only the merging site looked the key up, and its mirror lacked the other site's envelope.

**Fix.** The request says that the create cannot have been acknowledged, and the home's leader then looks the key up too. For HT2, an unacknowledged action of the same group
is restored without its first position, so its event id comes from its new one. No replicated rule changes, and an older leader ignores the field.

**Tests.** `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope`, `TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged` and
`TestRestoredStepWithoutAPositionHasNoOriginalOne`. The tester's script passed both runs.

**Cost.** None.

**A repeat in flight at the home.** A repeat that the home had proposed but not yet applied at the lookup still made the second envelope. From cluster version 4 every replica
looks the key up again when the merge applies, and appends nothing if it finds another envelope. The merge then asks again, and ends once that envelope is final.
`TestMergeThatRacesARepeatAtTheHomeMakesOneEnvelope` starts the merge at each of 129 offsets from the repeat, and gets duplicates only at version 3.

## EE1, open: a repeat in flight at the other site

**Found by** a developer, a model, who checked what the fix of TA4 had left.

**How it showed.** If the repeat goes to the other site, 8 of those offsets give the key two envelopes. It was not run on processes. It needs a replica that returns to a serving shard, which
causes no hold, and a repeat within one round trip of the merge of its create. Nothing is lost.

**Cause.** The other site creates under its lease, and the home's create is a backlog entry. Neither site withdraws a create for a restored one.

| Option | Result |
| --- | --- |
| Restore no unacknowledged create | Rejected. Dropping steps that only seemed uncommitted has [lost data twice](bug-committed-tail-is-dropped.md). |
| Withdraw the repeat for the restored create | Not tried. The home may have confirmed the repeat before the other site sees the restored create, so it changes the rules of finality. |
| Get a denial of the key from the other site first | Not tried. The merge would wait for that site, and no model has a denial for a merge. |

**Test.** `TestMergeThatRacesARepeatAtTheOtherSiteMakesOneEnvelope` is expected to fail.
