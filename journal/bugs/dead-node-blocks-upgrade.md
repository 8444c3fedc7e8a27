# JU1: a machine that died during the upgrade blocked its own removal, and the upgrade

**Found by** an independent tester of the upgrade, a model. The fix of [GF1](decommission-removes-last-intact-copy.md) caused it, so no release has it.

**Symptom.** At a site of four with both releases, `node decommission` of a dead node never ended, and the last node of release 0.3 was never safe to stop.

**Cause.** The removal waits until every running node has read its copies, and release 0.3 ignores that request. The fix of GF1 expected the upgrade to end the wait, but the upgrade waited for the removal.

**Fix.** The leader of the site map lists the files of such a node, and has it read each through the lookup that release 0.3 already answers. The finder's script passes.

**Rejected.** Trusting that node's index, which is GF1 again.

**Test.** `TestDeadNodeIsRemovedBesideANodeOfRelease03` fails without the fix.

**Cost.** One list call per file group and node of release 0.3.
