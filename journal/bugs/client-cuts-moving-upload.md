# The client cut off its own upload (N29)

**Found by** an independent tester of the Go client and CLI, a model.

**How it showed.** 4 MB over a 2 Mbit/s uplink with a 256 KB queue failed on every attempt, and so did 2 MB through a relay at 1 Mbit/s.

**Cause.** Progress meant that net/http read the body, which pauses while buffers drain. Probes waited behind the upload and timed out.

**Fix.** On Linux the watchdog also reads the connection's `TCP_INFO`. A relay's buffer is invisible, so the idle timeout allows 64 KiB/s for the first 8 MiB.
Each abandoned attempt doubles the limits of the next, which is all that helps on other systems and over HTTP/2.

**Tests.** `TestUploadThatDrainsFromSocketBuffersIsNotAbandoned`, `TestUploadWaitsForARelayThatHasBufferedIt`. Each fails without the fix.

**Rerun.** `slow_uplink_upload_fails.py` passes in 16.9 s with 4.19 MB on the link, and `buffered_upload_times_out.py` in 16.2 s.

**Cost.** Behind a load balancer, a paused node holds an upload 16 s longer per MiB, at most 128 s.
