# HC4: Behind a proxy, a moving upload on a slow uplink never completed

- **Found by:** an independent tester of the clients, a model.
- **Symptom:** At 500 kbit/s with a queue of 256 KB, 2 MB had no receipt after 100 s.
- **Cause:** A node extends the body timeout by the segments that reach its socket, and a proxy hides those.
- **Fix:** A request with `Forwarded` or `X-Forwarded-For` gets the whole extension, 61 s per read, at once. The HAProxy file sets `Forwarded`.
- **Tests** (failed without the fix, pass with it): `TestBodyBehindAProxyMayPauseLonger`.
- **Rerun of the tester's case:** A receipt after 34 s and 2.1 MB.
- **Cost:** A stalled body behind a proxy holds its request for 61 s instead of 3.8 s. A TCP proxy adds no header, and keeps the short timeout.
- **Rejected:** `option forwardfor` adds nothing on a Unix socket.
