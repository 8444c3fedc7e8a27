# JE1: a merge opened rows after a bulk void had answered `complete`

**Found by** a model, which tested a suspicion from an earlier reading of the merge.

**Symptom.** Site a crashed during a bulk send, and returned without node a1. The send was stopped, and its void answered `complete`. When a1 returned, further rows of the send were open, in 4 of 4 runs in virtual time.

**Cause.** Node a1 had led shards, and had rows in its log that it never committed. A merge restored every step that conflicts with nothing, because its client was told that it may take effect. A bulk void stores no state, so nothing ended those rows.

**Fix.** A merge restores a row of a bulk send only if the row may have been acknowledged, as it already did with a create whose key has another envelope.

**What remains.** A row that may have been acknowledged is still restored, and is open, if its disk returns after the operator has confirmed its loss.

**Cost.** None. A repeat of the send creates the row.

**Tests.** `TestUncommittedRowsOfAReturnedNodeDoNotOpenAfterABulkVoid`, and two cases of `TestDecideChain`. The crash of one node alone did not show it, since only a cold start keeps a copy of uncommitted entries.
