# Upgrade from 17d4e36

## Problem

The write-ahead log changed the data directory, and several messages gained fields, while the ALPN name stayed `serafin/1`. So old and new
processes connect to each other, but no test or page said whether they work together. Only the opening of old data had a test.

## Method and result

`serafin init` of the old program made a cluster on loopback, with 3 nodes per site, 12 shards and no delay. Under
`serafin bench --rate 300 --retries --audit`, the witness and then each node was restarted after `serafin node safe-to-stop`. The machine was
busy with other work, and the data was in memory. No fault was injected, so a failover between different versions is untested.

| Run | Actions | Failed | Longest wait | Wrong answers |
| --- | --- | --- | --- | --- |
| Old to `2183c80` | 22,601 | 0 | 0.26 s | 0 |
| Old to `06534f6` or a little later, and back with each node wiped | 31,694 | 0 | 1.26 s | 0 |
| The same with `ca72f53` | 31,678 | 0 | 0.10 s | 0 |

The old program refuses a converted directory and names both versions. That is necessary: it would ignore `commit.log`, and so lose
acknowledged writes. A new ALPN name would have forced a stop of the whole cluster, and these runs gave no reason for one.

The two programs' answers to 10 paths and 5 request forms differed only for unclean paths and `/debug/pprof`: 404 instead of 307.
