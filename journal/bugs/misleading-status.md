# The status misled (K27)

**Found by** models that tested the operator's tools. There was no script. The rows marked "earlier" were already fixed when they were checked.

| How it showed | Cause and fix | Test |
| --- | --- | --- |
| "Healthy" with an expired `api.pem` | Nothing read the date. Each node now reports its expired certificates, as `certificate_expired`. | `TestExpiredCertificateIsCritical` |
| A busy node was omitted | A node was not asked after one late heartbeat, and one without a timely sample counted as down. All nodes are now asked. One that only answers heartbeats is `node_unresponsive`, and counts as up. | `TestNodeThatCountsAsDownIsStillSampled`, `TestRunningNodeWithoutSampleIsNotReportedDown` |
| A busy witness was called unreachable | Replies later than 1 s were discarded. They now count for 3 s. A witness that sends nothing for 1.5 s is still unreachable. | `TestWitnessWithSlowRepliesIsReachable` |
| A fenced site advised declaring the healthy one destroyed | Earlier: the advice depends on why the site is unreachable. | `TestStatusAndExplanationFollowFaults` |
| A site without a quorum called both "catching up" | Earlier: the states `no_quorum` and `awaiting_peer`. | The same |
| Only a warning for missing files at a site that is alone | Earlier: `files_missing` is critical. | `TestMissingFilesAreCriticalAtSiteThatIsAlone` |
| A paused or hung page stayed green | Earlier: it marks its figures as out of date. | `TestPageBehindHTTPSProxy` |
| "No progress measured" during a catch-up | Earlier: live writes no longer discard the measurements. | `TestRateIsMeasuredWhileLiveWritesRaiseOwedFiles` |
| `/healthz` was refused before admission | Earlier: it is served from the start. | `TestHealthAnswersWhileTheStartIsBlocked` |
| Replacing a machine fired `SerafinShardsWithoutLeader` | Earlier: an unscraped node fires `SerafinNodeNotScraped` instead. | `TestAlertRulesFireAsSpecified` |

**Cost.** A report takes up to 0.4 s longer while a node is silent. Requests for a grant keep their timeout of 1 s: with 3 s they outlasted the reset of a silent connection, and `TestRepliesWaitForOneSharedSave` failed.

## `nodes_up` of `GET /v1/status`

**Cause.** It omitted a node that had just missed a heartbeat, and one whose summary took over 1.2 s.

**Fix.** The status first waits up to 1 s for each node that went down in the last 2 s, unless a call to it fails. A node that answers heartbeats but sends no timely summary counts
in `nodes_up` and in `under_replicated`, since its replicas are not known to be current. The fence rules still count only the nodes that answered.

**Test.** `TestSiteStatusCountsNodeThatStallsBriefly` failed 6 of 10 runs without the fix, and passed 10 of 10 with it. `TestUnresponsiveNodeIsUpButNotKnownToBeCurrent` covers the
count of the second case, which was not produced on real processes.

**Cost.** For 2 s after a machine falls silent, its site's status takes 1 s longer. A node that stalls for longer than the wait counts as down, like a paused one.

**Tried first.** A wait of 0.4 s for every node that is down. It passed the test, but would delay each status for as long as a machine is silent.
