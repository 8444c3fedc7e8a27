# PP5, PP6, PP7: what the Go client did after a refused attempt

**Found by** an independent tester of the clients, a model, by reading.

| Id | Symptom and cause | Fix | Test, which fails without it |
| --- | --- | --- | --- |
| PP5 | A row that had once got `key_in_doubt` counted as absent although a later attempt requested it again. After a callback's error, the next call did not tell the other site, which could create the row again. | A response ends that state for the rows of its request. | `TestKeyInDoubtOfAnEarlierAttemptDoesNotShowThatARowIsAbsent` |
| PP6 | After a 429, the second upload of a `single_site` file went to every node of the other site without a pause. | It waits for `Retry-After`, and gives up if that ends over 3 s after its start. | `TestUploadToTheOtherSiteObeysRetryAfter` |
| PP7 | A stopping node answers 503 where release 0.3 refused the connection. `UploadStream` had read its content by then, and could not repeat the request. | It sends `Expect: 100-continue`, and reads nothing before the status 100, or for 1 s. | `TestUploadStreamLeavesAStoppingNode`, `TestRefusalOverHTTP2LeavesTheStreamUnread` |

**Cost.** PP6: up to 3 s beside an overloaded site in a link cut. PP7: one round trip per stream, or 1 s behind a proxy that never sends the status 100.
