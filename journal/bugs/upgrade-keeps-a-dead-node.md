# OT3: the decommission of a dead node did not end if the cluster version rose meanwhile

**Found by** an independent tester of the operator's tools, a model. It was caused by the fix of [FI4](decommission-trusts-rebuilt-peer.md), and was never released.

**How it showed.** a3 died under `fa3a08f`. The other processes were upgraded, and a3 was decommissioned. The version rose to 3 during its moves. a3 stayed a member without a role, and both sites stayed `catching_up`.

**Cause.** The mark on a3 was written under cluster version 2, and so had no tokens of the other site. Under version 3 every node of that site then counted as changed.

**Fix.** Such a mark takes the first tokens that are collected, and keeps its generation.

**Test.** `TestMarkOfClusterVersion2AdoptsTheFirstPeerTokens`. The tester's script passes with the fix. It depends on timing: it failed twice for the tester, but passed all six later runs without the fix, so only the unit test shows the change.

**Cost.** None against version 2: a loss of only the other site's `files/` directories before the rise goes unnoticed, as it does under that version.
