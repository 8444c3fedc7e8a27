# GX9: after a move to another S3 server, the audit checked the old one

**Found by** an independent tester of external services, a model.

**Symptom.** Only `endpoint` in the credentials file changed. The attach and both audits succeeded while the new server lacked 10 of 20 bundles.

**Cause.** The attach opened a new client, but the nodes kept theirs, because the attachment had not changed. The old server had the same `identity`.

**Fix.** The attachment holds the endpoint. Another endpoint or location is a move: it raises the [generation](declaration-trusts-abandoned-archive.md), so every node opens the new store and the old one fails its check.
A move requests an audit and a scrub, and the site is not `in_sync` until each shard with bundles has finished that scrub. No change is committed for a store that is no longer attached.

**Tests.** `TestMoveToAnotherServerIsReadBackBeforeTheSiteIsInSync`.

**The finder's script.** It passes: the new server gets every bundle.

**Cost.** A move reads the whole archive once, and both sites are `catching_up` meanwhile.
