# OT5: `node add` issues an invited node's name again

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** a4 was issued and not started. After a rebuild or restore of site a, `node add` issued a4 for a second machine.

**Cause.** Only the site map holds invitations, and `chooseNodeID` asked only the site.

**Fix.** It also counts the names in the operator directory's `cluster.json`, which has always listed every issued node. A machine whose invitation was forgotten gets its name again, by its API address.

**Test.** `TestRebuiltSiteReissuesNoInvitedName`.

**Cost.** The first machine joins only after `node add` is repeated for it.

## EE8, open: the operator directory is an old copy too

**Found by** a developer, a model, who checked what the fix of OT5 had left.

Nothing then knows the name, so two machines get certificates for it. What happens if both start was not run.

**Why it is open.** Every record of the invitation is gone. Names are consecutive numbers, and random ones would only make a collision rare. A joining node's addresses cannot be compared
with its invitation, because the topology file may override them. Binding an invitation to its certificate needs a new field in the site map and a new rule of admission, and was not built.

That binding was examined on paper. It would refuse the first machine, but both would still get the name, so the test below would still fail. It also has three open points:

- `node add` invites the machine before it issues the certificate, and a repeat issues another. The invitation would have to follow, or the repeat would lock out a directory that was already copied.
- A renewed certificate must still join, so the binding needs a value that survives renewal.
- Once the second machine is a member, the invitation is gone, and the first looks like that member with a new disk. The member's record would need the binding too, and a replaced machine a way to keep it.

The [check for a running copy](stale-clone-stops-the-original.md) was not tested with two such machines.

**Test.** `TestRestoredSiteAndOperatorDirectoryReissueNoInvitedName` is expected to fail.
