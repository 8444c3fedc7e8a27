# TM2, TM3, TM4: a declaration made the surviving site's uncommitted entries count as acknowledged

**Found by** an independent tester of the merge fixes, a model.

**How it showed.** Site b crashed with requests in flight, and b1 stayed down with an uncommitted Raft tail. Site a was then destroyed in a link cut and declared so. When b1 returned, its merge:

- TM2: gave 64 to 96 rows of a bulk send a second envelope, although their repeats had got `two_site`;
- TM3: forked 4 or 5 of 30 completed envelopes with a `view` that no client had a receipt for;
- TM4: appended signatures whose files cleanup had deleted, so the envelopes answered 503 and the rebuild of site a stalled.

**Cause.** The declaration reports possible loss of steps that only site a's group had. The merge applied that report to every step of b1, including those that b's intact group had ordered and overwritten.

**Fix.** From cluster version 4 the report has [`declaration_scopes`](second-declaration-restores-own-tail.md), which any other loss clears. `RestrictToChain` decides a chain as without the report if all of these hold:

- every loss since the source's state is that of its declared peer;
- the source's group is the live one, and has had no run on unproven disks since;
- that group ordered each step of the chain that the live shard lacks. A mirrored or restored step may be the last copy of an acknowledged one.

The peer receives a step only after its commit, so its loss cannot take such a step. No tail is [dropped](committed-tail-is-dropped.md): a step without a conflict is still restored.

**Tests.** `TestDeclarationRestoresNoConflictingStepOfAnIntactGroup` fails without the rule. `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` covers the scope, and the recovery model uses the rule.
On processes, the tester's scripts gave 64 duplicates and 4 forks before the fix, and none in 3 and 2 runs with it. That of TM4 left 5 envelopes unreadable in one of 2 runs before, and none in 2 runs after.

**Cost.** One field in the shard's header.

**Not covered**, by the code and not by a run. The earlier behaviour remains if the declaration precedes cluster version 4, if the shard has another loss (including steps that the declaration
cuts back for lost files), if the peer's group is replaced with a loss report but without a declaration, and for a purge in the tail.
`TestPeerLossWithoutADeclarationDoesNotConcernTheSurvivorsTail` is expected to fail, and TM2 stays open for these cases.
