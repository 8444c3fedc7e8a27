# The node cut off a moving upload on a slow uplink

- **Id:** CL12. Found by an independent tester of the Go client and the CLI, a model.
- **Symptom:** At 500 kbit/s behind a 256 KB queue, every attempt to send 2 MB got 503.
- **Cause:** The body timeout counted only bytes that `Read` returned, and none are readable while a retransmission is queued.
- **Fix:** At the timeout the node reads `TCP_INFO`, and waits on if segments have arrived. For HTTP/2 only out-of-order segments count, because others may belong to another stream.
- **Tests** (failed without the fix, pass with it): `TestArrivingSegmentsExtendTheBodyTimeout`.
- **Rerun:** The tester's case passes: exit 0 after 34 s. On the same network, curl with HTTP/2 got 503 before the fix and 201 with it.
- **Cost:** A client that sends only unreadable segments can hold one read for 61 s instead of 3.8 s. The Go test uses an incomplete TLS record over HTTP/1.1; none covers packet loss or the HTTP/2 extension.
