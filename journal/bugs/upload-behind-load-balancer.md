# PF4: behind one load balancer, a bulk send did not repeat its `single_site` upload

**Found by** a model, by reading the work on release 0.4. Another model reproduced it against a mock load balancer.

**Symptom.** In a cut, the document reached site a and the bulk send site b, which answered 503 until the retry timeout.

**Cause.** The client told the sites apart only by their configured URLs.

**Fix.** It also compares the `Serafin-Node` of the answers, and uploads before each attempt until the site that has answered the last one has the file.

**Cost.** One upload per attempt while the load balancer sends the two requests to different sites.

**Test.** `TestBulkSendRepeatsASingleSiteUploadBehindOneLoadBalancer`.
