# AV1: a bulk send did not fail over after a `single_site` upload

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** In a cut, site a stored the document and was then killed or fenced. All 56 attempts at site b got 503, and `bulk-send` failed after 30 s with no row sent. A second run succeeded at once.

**Cause.** `SendBulk` uploaded its documents before its retry loop, and ignored the durability of their receipts.

**Fix.** Before its first attempt at another site, it uploads each document again whose receipt was `single_site`. A failure of that upload counts as a failure of the attempt, so the call can still return to the first site.

**Test.** `TestBulkSendRepeatsASingleSiteUploadAfterAFailover`.

**Cost.** One more upload per such document, only after a failover.

**Left as it is.** An action whose party is given by address uploads its files after a version conflict, and then names them by hash. If that upload is `single_site` and its site is then lost, the command fails with 503, and a repeat succeeds.
Keeping the files in the request would let a busy envelope win every race against the transfer.
