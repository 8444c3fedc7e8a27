# GE18: Behind HAProxy one command made two envelopes

- **Found by:** an independent tester of edge cases between features, a model.
- **Symptom:** In a link cut, site a applied a create and HAProxy lost its route to site a before the response. `serafin send` exited with 0, and both sites had an open envelope.
- **Cause:** The client set `Serafin-Tried-Other-Site` by the configured site, and a load balancer is one configured site. Also, net/http replays a request with an `Idempotency-Key` on a reused connection by itself, with the same headers.
- **Fix:** A repeat at the same configured site carries `Serafin-Tried-Site`: the sites whose nodes answered the unknown attempts, or `unknown`. A node compares the list with its own site and ignores `unknown`, which the HAProxy file replaces with `a,b`. The transport may no longer replay a create; the client's own retry does.
- **Tests** (failed without the fix, pass with it): `TestRepeatAtOneURLNamesTheSitesOfEarlierAttempts`, `TestTransportDoesNotReplayACreate`, `TestHAProxyClosesTheRequestOfAPausedNodeAndMarksItsRepeat`.
- **Rerun of the tester's case:** One envelope. The command ends with `key_in_doubt` and names its key. `TestTriedSiteCountsOnlyAtTheOtherSite` covers the node's part.
- **Cost:** Behind a load balancer for both sites, a create whose attempt got no answer from a node waits out a link cut. A load balancer without the rule, or a node of release 0.3, still allows the duplicate.
- **Rejected:** Sending the old header after every unknown outcome would refuse creates at directly addressed nodes in a cut. A client cannot detect a load balancer from past answers, because all come from site a until the failover.
