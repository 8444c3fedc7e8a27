# K39: a wiped site could not start with one machine dead

**Found by** a model that read the code.

**Symptom.** After a wipe and `declare-destroyed`, two of three nodes answered `a bootstrap requires all 3 nodes` without end, and named no command.

**Cause.** A silent node may hold the site's map, so a ballot needed all nodes, or `serafin site recover`.

**Fix.** The declaration gives up every disk of the site, so a majority bootstraps 5 s after its start. Without a declaration the message names the missing nodes and
`site recover`. A ballot places the map's group on nodes that have answered. The other half of the report, two absent nodes of one file group, ends with their
[decommission](decommission-drops-files.md).

**What failed.** The first query for the declaration stopped at the first node of the other site, which leads only some shards. It now waits for all leaders, which confirm their leadership.

**Cost.** A node that starts over 5 s late joins as a replaced disk.

**Tests.** `TestDestroyedSiteIsRebuiltWithoutOneMachine`, `TestTwoLostMachinesOfOneShardAreDecommissioned`.
