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

**Tests.** `TestLossReportRestoresNoConflictingStepOfAnIntactGroup` fails without the rule. `TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss` covers the scope, and the recovery model uses the rule.
On processes, the tester's scripts gave 64 duplicates and 4 forks before the fix, and none in 3 and 2 runs with it. That of TM4 left 5 envelopes unreadable in one of 2 runs before, and none in 2 runs after.

**Cost.** One field in the shard's header.

## Any other loss (the rest of TM2)

That fix left the old behaviour after any loss but a declaration, and for a purge in the tail. The first of its three conditions is now gone: a step or purge that
the live, proven group ordered and now lacks was never committed, whatever else was lost. Deleting the condition alone would have had two holes, both found by reading:

- `site recover` can confirm machines whose counters all compare, such as cold snapshots that were followed by an unobserved run. It reported possible loss, but did not
  record an unproven run. The newest disk's conflicting steps would then have been dropped when it returned. Every confirmation with possible loss now records the run.
- A step of the same site may come from an earlier group, and have been truncated for a lost file. The rule now compares the step's position with the group's.

`04f48ff` has the first omission, so a replica from before cluster version 5 keeps the narrower rule, and `declaration_scopes` stays.

**Tests.** `TestLossReportRestoresNoConflictingStepOfAnIntactGroup` and `TestLossReportRestoresNoUncommittedPurgeOfAnIntactGroup`. The recovery model runs the new rule, and both `TestLateVoter*` tests pass.
The mutation `missed-takeover-keeps-epoch` was deleted. Its only counterexample was such a fork, and 2 million walks found no other.
