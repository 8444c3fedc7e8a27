# GT7: the document of a bulk send crosses the link once per node in a catch-up

**Found by** an independent tester of load and limits, a model.

**Symptom.** After an outage of 2 x 8 nodes, the signers of a bulk send waited 10.9 s for a document that crosses in 2.0 s. With one row they waited 2.4 s.

**Cause.** Pushes, fetches and the claims of the backlog are shared only inside a node. Every node that leads a shard with a row transfers the file.

**Open.** No fix has been tried. Planned rule: Route the transfers of a file through one node of its file group at each site, and let a push and a pull of one file join.

**Test**, expected to fail. `TestDocumentOfABulkSendCrossesTheLinkOnceInACatchUp` counts 18.6 MB on the link for a document of 4 MiB and 2 x 5 nodes.
