# GO3: `site fence` fences the only serving site

**Found by** an independent tester of the operator's tools, a model.

**Symptom.** Site a was fenced and then stopped. `site fence b` succeeded, and after the start of site a both sites answered 503 `fenced`.

**Cause.** Without the peer's consent the witness decides, and it forgets a fence 0.7 s after the fenced site's last report.

**Fix.** The witness must also hear at least half of the peer's nodes. A fenced node sends no heartbeat, so that is positive evidence. Storing the mode at the witness was rejected, because a witness may start on an empty disk.

**Tests.** `TestFenceIsRefusedWhileTheFencedSiteIsStopped`. The tester's script passes: the command is refused.

**Cost.** A site cannot be fenced while the other is down. Its nodes can be stopped instead.
