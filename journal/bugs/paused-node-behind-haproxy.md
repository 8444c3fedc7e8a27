# GC9: A paused node behind HAProxy stalled an upload for 120 s

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** Two of six sends of 8 MB took 120 s.
- **Cause:** The client allows a proxy 1 s per 64 KiB, and HAProxy kept the sessions of a node that it had marked down.
- **Fix:** HAProxy closes the sessions of a node that does not answer its check. A node that answers 503 only drains (`error-status L7OKC`), so it finishes its requests.
- **Tests** (failed without the fix, pass with it): `TestHAProxyClosesTheRequestOfAPausedNodeAndMarksItsRepeat`.
- **Rerun of the tester's case:** The six sends took 8.8 to 12.4 s, at a load average above 700.
- **Cost:** A node that misses one check of 500 ms loses its open requests.
- **Rejected:** `on-marked-down shutdown-sessions` alone would also cut the requests of a draining site.
