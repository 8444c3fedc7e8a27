# DM2: a restore revives a canceled decommission

**Found by** an independent tester of the operator's procedures, a model, as a lead from the code.

**How it showed.** Site a was copied during `node decommission a4 --confirm-data-loss`, which was then canceled. After a restore a4 was decommissioning again with its files given up.
The site would have removed it, and a removed node's disk cannot be merged.

**Cause.** Both marks are only in the site map, and the first map after a cold start or a ballot kept them.

**Fix.** That map never keeps a confirmation of loss. If the node that commits it after a cold start knows its disk to be old, it also cancels every decommission that the roster does not show as complete.
So does every ballot, because only the lost voters may have known of a cancellation.

**Tests.** `TestRestoreRevivesNoCanceledDecommission`, `TestBallotOnAnOldMapRevivesNoCanceledDecommission` and `TestMapThatMayBeAnOldCopyGivesUpNoFiles`.

**Cost.** The operator repeats `--confirm-data-loss` after a cold start, and an unfinished decommission after a restore or the loss of the site map's majority.

**Remains.** If the disk is not yet known to be old, as after a restore of whole machines, the decommission resumes. It then gives up no file. Canceling at every cold start would let a power loss end any decommission.
`TestColdStartOnAnOldMapRevivesNoCanceledDecommission` is expected to fail.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
