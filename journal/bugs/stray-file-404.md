# U3: 404 for a stray file whose holder is down

**Found by** the model that wrote the recovery work, which listed it as a limit.

**Symptom.** A node returned with the only copy of an unreferenced upload, and failed again. Nodes that had restarted since answered 404. It was not reproduced on processes.

**Cause.** The reports of stray holders were only [in memory](../stray-files-at-start.md).

**Fix.** A holder commits its groups to the site map when it starts, and clears them after the handoff. A dead holder is decommissioned only while neither site lacks a file, or with `--confirm-data-loss`.
A holder that dies before that commit counts as if it had never returned.

**Cost.** Two versions of the site map per return. Unknown files of those groups answer 503 on every node while the holder is down.

**Tests.** `TestStrayHolderIsKnownToANodeThatStartsAfterItsFailure`.
