# A site without the site map's quorum could not be fenced

N61. Found by independent testers of storage and of the operator's tools, both models.

**Symptom.** With a1 and a2 of five nodes dead, no fence succeeded, and site b answered 503 for a part of its own envelopes.

**Cause.** A fence was a commit in the site map.

**Fix.** Without that quorum, and with the same consent, each node stores a pending fence (`sitemap/pending_fence.go`). Nodes pass it on, also to a
starting node, and commit it once they can. A later change of mode voids it.

**Test.** `TestFenceWithoutTheMapsQuorumIsDurableAndEndsWithAResume` fails without the fix.

**Rerun.** Both scripts pass.

**Cost.** A new key on disk and a new message, from cluster version 2. Half of the members must run. A resume still needs the quorum.
