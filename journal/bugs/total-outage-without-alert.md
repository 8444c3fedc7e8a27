# CC6: A total outage raised no critical alert

- **Id:** CC6. Found by an independent tester of the clients and the monitoring, a model.
- **Symptom:** With one starting node and all others down, only warnings remained, and `serafin status` said that no node had answered. A node without a quorum reported a dead peer site as reachable.
- **Cause:** Every critical rule needed a scraped series. The CLI kept only the last error. The verdict on the peer site needs a majority, and the gauge took its absence for reachability.
- **Fix:** `SerafinClusterDown` fires if no node reports its shards. The CLI prefers a response to a network error. A node without a majority omits the gauge instead of reporting 1.
- **Tests** (failed without the fix, pass with it): a case of `TestAlertRulesFireAsSpecified`, `TestNetworkErrorDoesNotHideResponseOfStartingNode`, `TestNodeWithoutMajorityDoesNotReportPeerSiteAsReachable`.
- **Rerun:** In the tester's script `SerafinClusterDown` is pending, and `status` names the nodes to start.
- **Cost:** An expired token of Prometheus now raises a critical alert. A site without a majority raises `SerafinShardsWithoutLeader`, but still not `SerafinSiteAlone`.
