# The status hid the findings of a fenced site

N2. Found by an independent tester of the operator's tools, a model.

**Symptom.** `under_replicated` was absent during a repair, so the runbook's disk replacement destroyed files.

**Cause.** `listClusterFindings` skipped the findings about shards and files for a fenced site.

**Fix.** Those findings are listed, apart from the ones about the witness and its grants. The runbook waits for `safe-to-stop`.

**Test.** `TestFencedSiteKeepsItsFindings` fails without the fix.

**Rerun.** The tester's script passes. It depends on a race, and passed once before the fix too.

**Cost.** None.
