# HC2: HAProxy refused a site that accepts envelopes

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** After site a restarted without site b, it accepted creates directly, but HAProxy answered 503 for the whole outage.
- **Cause:** `/readyz` fails while a shard cannot serve old envelopes, and the file had no last resort.
- **Fix:** If no node is ready, HAProxy uses all nodes that pass `/healthz`, as the Go client does. `/readyz` is unchanged: such a site cannot serve reads, so a ready site must win.
- **Tests** (failed without the fix, pass with it): `TestHAProxyServesThroughUnreadyNodes`.
- **Rerun of the tester's case:** HAProxy serves what site a serves, after a restart and after a power cut.
- **Cost:** Twice as many checks. Another load balancer needs its own last resort.
