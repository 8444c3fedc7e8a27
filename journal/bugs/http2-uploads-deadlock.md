# N42: uploads on one HTTP/2 connection block each other

**Found by** an independent tester of the API, a model.

**How it showed.** 80 uploads stood still until 16 got 429. The tester's script passed on 423ab7f, which has no limit of 64 uploads, but a request that waits for admission still leaves its body unread.

**Cause.** The connection's flow-control window was that of one stream, so one unread body stopped all others.

**Fix.** The connection's window is the sum of its 250 streams' windows. `net/http` documents a maximum of 4 MiB, but its code accepts up to 2 GiB. The test would fail if that changed.

**Test.** `TestUnreadHTTP2BodiesBlockNoOtherUpload` fails without the fix. The script was not run again, since it no longer shows the bug.

**Cost.** An HTTP/2 upload moves 256 KiB per round trip instead of 1 MiB. Each waiting request can buffer that much outside the memory budget.
