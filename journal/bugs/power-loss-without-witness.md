# GR5: the manual understated the wait after a power loss without the witness

**Found by** an independent tester of the grants and restores, a model.

**How it showed.** With the witness down, site b lost power and returned. Open envelopes then answered 503 at site a too, until the witness started. The manual named only site b.

**Cause.** Since the [fix of U3](restore-without-evidence.md), rebooted machines need the witness to rule out a forgotten grant. Until then they confirm nothing for the other site.

**Fix.** The guarantees and the runbook state the wait. It is a cost of U3, since site b may be an old copy of a site that signed alone. There is no test of the text.
