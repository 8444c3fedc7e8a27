# TA4: a replaced replica restored creates that had been repeated

**Found by** an independent tester of the fixes to cold starts, a model.

**How it showed.** As [HT1](bug-uncommitted-tail-is-merged.md), but the late node returned after its replicas had been replaced. 11 to 43 keys got a second envelope, in 4 of 4 runs.

**Cause.** HT1's first fix covered one kind of source. For the others, only the merging site looked the key up, and its mirror lacked the other site's envelope.

**Fix.** The request says that the create cannot have been acknowledged, and the home's leader then looks the key up too. For HT2, an unacknowledged action of the same group
is restored without its first position, so its event id comes from its new one. No replicated rule changes, and an older leader ignores the field.

**Tests.** `TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope`, `TestExtensionKeepsTheKeyAndTheEventIDOnlyOfStepsThatMayBeAcknowledged` and
`TestRestoredStepWithoutAPositionHasNoOriginalOne`. The tester's script passed both runs.

**Cost.** None.

**What remains.** A repeat that the home has proposed but not yet applied at the lookup can still make the second envelope.
