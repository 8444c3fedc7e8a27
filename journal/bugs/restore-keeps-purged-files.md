# OT1: a restored site kept the files of purged envelopes, and both sites served them

**Found by** an independent tester of the operator's tools, a model.

**How it showed.** Site b was restored from a backup that predated 40 purges and their cleanup. It reached `in_sync`, and both sites then answered 200 for the 40 documents, still after 30 cleanup rounds.

**Cause.** The restored cleanup cursors were past the files, which were referenced at the time. The shards were seeded from site a, whose released lists were settled. So no source of candidates named the files,
and site a's comparison left them to site b's cleanup. From the code, any shard that is seeded before its site has collected a purge has the same effect.

**Fix.** A comparison already learns which of a node's files the other site has collected or does not need. They now become candidates of the next round, which applies all its usual checks.
They are kept in memory, because each comparison finds them again.

**Rejected on paper.** Rewinding the cursor of a restored disk examines every file, and misses the seeded shard on intact disks. A record in the pack log waits for a grace period behind newer uploads.

**Tests.** `TestRestoredSiteCollectsTheFilesOfEnvelopesPurgedSince`, `TestFileThatThePeerSiteHasCollectedIsACandidateOfTheNextRound`.

**Cost.** Up to 65,536 keys in memory per node. A file that the other site collects first can be examined twice in a round.
The restored files are served until the next complete round, like those of any purge before its round.
