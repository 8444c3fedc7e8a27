# `safe-to-stop` ignored dead members

N7. Found by independent testers of storage and of the operator's tools, both models.

**Symptom.** An approved stop left a site without a majority of its members, and it refused requests.

**Cause.** Only the quorums of groups were checked, and a replaced node belongs to no group.

**Fix.** A majority of the members, without the node, must have answered.

**Test.** `TestStopIsSafeOnlyWithTwoOtherCurrentCopies` fails without the fix.

**Rerun.** Both scripts pass.

**Cost.** Dead members may have to be decommissioned before a stop.
