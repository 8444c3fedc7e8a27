# JK1: a restart with another `endpoint` switched the archive to a copy

**Found by** a reviewer, a model, by reading. Another model reproduced it on processes.

**Symptom.** The credentials file named a server with an incomplete copy of the archive, and the site was restarted before the attach. It was `in_sync`, `site drain` of the other site succeeded, and 10 of 10 sealed envelopes then answered 503.

**Cause.** A copy has the archive's identity, and only an attach compared the endpoint and requested the checks of a move.

**Fix.** An attachment records the endpoints of all running nodes. A node refuses to open the archive with any other, and reports `archive_failing`.

**Cost.** After a change of `endpoint`, also for the same server, run `archive attach --location`; until then archived files come from the other site. So must a node that was down or is new, and has an endpoint of its own. No endpoint is recorded below cluster version 6.

**Tests.** `TestRestartWithAnotherEndpointNeedsAnAttach`, `TestNodesMayHaveDifferentEndpoints`.
