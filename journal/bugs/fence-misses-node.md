# A node that missed the fence acknowledged writes

N5. Found by independent testers of the environment and of storage, both models.

**Symptom.** A node with a hung disk or one broken route stayed active after `site fence` had succeeded, and sealed envelopes that the rebuild
destroyed.

**Cause.** The command returned at the commit of the site map, and the shards did not check the mode.

**Fix.** The shards enforce the fence. The command delivers the map to every member, also through the other nodes. It answers 503 with their names if
the unconfirmed members are half of the site, or if any confirming node reaches one. After a success the command line names the nodes that are down.

**Test.** `TestFenceNamesTheNodesThatMayStillAcknowledge` fails without the fix.

**Rerun.** Both scripts pass. With the hung disk the command exits 1 and names a2, which accepts no create but still passed `/readyz`; that is N54.

**Cost.** The command fails while a running node cannot store the fence, or half of the members are down. The fence is in force on the others.
