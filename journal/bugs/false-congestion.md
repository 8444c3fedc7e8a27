# 429 on a free link (K26, X6)

**Found by** a model that read `internal/transfer/links.go`.

| Cause | Fix | Test |
| --- | --- | --- |
| A fenced node drops the peer's calls on a working connection. After a short fence they counted as pending for 20 s, and over 16 MiB of them refused further files. | When the fence ends, the node closes each connection on which it dropped a call. | `TestWritesThatFencedSiteDroppedEndWithTheFence`, which fails without the fix |
| A lost newest write kept the latency of the last slow one in force. | Since `423ab7f`, a write no longer counts after a silence of one latency. | `TestLostWriteDoesNotKeepALinkCongested` |

**Cost.** The peer dials those connections again. There was no script for this bug.
