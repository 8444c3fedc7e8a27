# AU9: a later `SendBulk` forgot its receipts if the request had metadata

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** A cut-off site gave 100 `single_site` receipts, the call failed, and the site died. The same client repeated the same request at the other site, and 100 rows had 200 envelopes. It needed two metadata entries in one map.

**Cause.** The client keeps receipts under a hash of the request's body, and the JSON encoder wrote map entries in random order. The tests of that rule had no metadata.

**Fix.** Request bodies are encoded with sorted keys.

**Test.** `TestLaterBulkSendRequestsNoRowWithASingleSiteReceipt` fails without the fix. The tester's script passes.

**Cost.** One sort per map; not measured.
