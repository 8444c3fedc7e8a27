# A failed segment counted as progress (VT1)

**Symptom.** With the file connections between the sites stalled, an upload or create with a file over 1 MiB got its 503 after 5.8 s. The API promises 4 s.

**How it was found.** `TestNoSiteCommitsStepWhileItsFileIsHeldBack` had always measured this time against a limit of 4.5 s, but as a process test it only logged
the result. It failed on its first run in virtual time, where limits are enforced. The time was exactly 2 s (the handshake timeout) plus 3.8 s (the request's timeout),
and a stack trace of each `ReportProgress` near 2 s named the caller.

**Cause.** `SegmentGate` reported progress whenever a segment's permits were released. They are also released when the segment's call fails.

**Fix.** The stream reports progress, and only for an acknowledged segment. The gate only holds permits. The answer now takes 3.8 s. The four slow-link upload
tests, which need the progress of late segments, still pass.
