# OT5: `node add` issues an invited node's name again

**Found by** an independent tester of the operator's procedures, a model.

**How it showed.** a4 was issued and not started. After a rebuild or restore of site a, `node add` issued a4 for a second machine.

**Cause.** Only the site map holds invitations, and `chooseNodeID` asked only the site.

**Fix.** It also counts the names in the operator directory's `cluster.json`, which has always listed every issued node. A machine whose invitation was forgotten gets its name again, by its API address.

**Test.** `TestRebuiltSiteReissuesNoInvitedName`.

**Cost.** None.

**Remains.** The first machine joins only after `node add` is repeated for it. If the operator directory is an old copy too, nothing knows the name. A joining node's addresses are not compared
with its invitation, because the topology file may override them.
