# GT7: the document of a bulk send crossed the link once per node in a catch-up

**Found by** an independent tester of load and limits, a model.

**Symptom.** After an outage of 2 x 8 nodes, the signers of a bulk send waited 10.9 s for a document that crosses in 2.0 s. With one row they waited 2.4 s.

**Cause.** Pushes, fetches and the claims of the backlog were shared only inside a node. Every node that led a shard with a row transferred the file.

**Fix.** From cluster version 6, a node claims a file of over 1 MiB at one node of the receiving site before it pushes, fetches or pulls it. The others wait, and take the holder's progress for their own.
Pushes and fetches share one claim. The backlog has another, so that no request waits for its pace. A claim ends 2 s after its last chunk, or 20 s for the backlog, and a node that gets no answer transfers the file anyway.

**Rejected.** Routing all transfers through one node. That node would need each caller's bases, archive hints and budgets.

**Test.** `TestDocumentOfABulkSendCrossesTheLinkOnceInACatchUp` counted 18.6 MB on the link for a document of 4 MiB before the fix, and allows 8 MiB. In the tester's script the longest wait was 2.9 to 4.6 s, against 7.4 to 9.8 s before (four runs each, a busy machine). In both builds, some runs had `single_site` receipts in the first 1.2 s after the return.

**Cost.** One more round trip for the push of a large file, and up to 100 ms for a node that has waited. Smaller files still cross once per node that needs them at the same time.
