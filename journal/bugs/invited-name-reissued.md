# OT5: `node add` issues an invited node's name again

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** a4 was issued and not started. After a rebuild or restore of site a, `node add` issued a4 for a second machine.

**Cause.** Only the site map holds invitations, and `chooseNodeID` asked only the site.

**Fix.** It also counts the names in the operator directory's `cluster.json`, which has always listed every issued node. A machine whose invitation was forgotten gets its name again, by its API address.

**Test.** `TestRebuiltSiteReissuesNoInvitedName`.

**Cost.** The first machine joins only after `node add` is repeated for it.

## EE8: the operator directory is an old copy too

**Found by** a developer, a model, who checked what the fix of OT5 had left.

**Cause.** Nothing then knew the name, so two machines got certificates for it.

**Fix.** From cluster version 6, the highest invited number of each site travels with the rosters to the other site and the witness, and `node add` continues after it.
It merges by its maximum, and so needs no version. It is lost only if all processes and the operator directory are restored, or if no other process was reachable between the invitation and the restore.

**Rejected on paper.** Binding an invitation to its certificate would refuse the first machine, but both would still get the name, and the binding would have to survive a repeat, a renewal and a replaced machine.

**Test.** `TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName` now runs on processes. Its earlier form called `chooseNodeID` twice with equal state, which left no place for any record.

**Cost.** One exchange of rosters with every process for each `node add`, and a field in `members.json`. After both restores the first machine needs a new `node add`, and gets a new name.
