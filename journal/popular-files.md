# Downloads of one popular file

## Problem

Every signer of a bulk send downloads the same document. Each download made one of its three replicas read it, hash it (256 µs per 400 KB) and send it to the node that serves
the request. Downloads of many files spread that over the site. At the peak of `bulk`, some hundred per second and site fall on three nodes.

## Design

A node counts downloads in a direct-mapped table. From the 16th of a file without a pause of a second, it keeps each chunk for one second, up to 32 MiB in all.
The replicas then send the file once per second and node. The key includes the tenant.

| Question | Choice | Rejected, without building it |
| --- | --- | --- |
| A purged or collected file | Every download runs the unchanged check that the file exists, beside the cache's lookup. Before cluster version 5 only the read could tell, so the cache is off there. | Invalidation messages, which a cut-off node misses. Caching the check, which could answer 200 after another node's 404. |
| Eviction | A timer per chunk. Downloads still find a damaged copy, and an idle node holds nothing. | An LRU of all downloads: most files are downloaded once, and each would be copied. |

## The checks of the shared document are not shared

Every signature and read makes a replica read and checksum the document. A check must begin after its request, so only requests that arrive during one check, of about 0.1 ms, could share the next.
A replica gets about one per millisecond at the peak, so few would, and collecting them for longer would delay each. Checks of a file over 1 MiB are shared already.
In a profile of `bulk` on 2 x 3 nodes at 200 actions/s, all reads of packs, for checks and downloads, were 2.8% of the CPU; socket calls were 18%, pack writes 15%, Raft 13% and the scheduler 13%.
So neither this cache nor shared checks can triple the highest rate of `bulk`: each signature still writes six whole copies.

## Measurements

In virtual time, 50 downloads at a node that is no replica take 100 messages with file bytes or requests for them, and fewer than 50 with the cache.

`serafin bench files --random-nodes --concurrency 16`, 4,800 downloads of 400 KiB, 2 x 8 nodes on one machine with 32 cores, three alternating runs:

| | Downloads/s without the cache | With it | p99 in ms without | With |
| --- | --- | --- | --- | --- |
| 400 files | 7,372, 6,993, 6,945 | 7,209, 7,573, 7,160 | 4.7, 5.2, 5.2 | 4.8, 4.6, 4.9 |
| One file | 7,596, 7,463, 7,475 | 13,401, 14,309, 12,067 | 4.6, 4.4, 4.4 | 3.2, 2.9, 3.0 |

On one machine the nodes share all cores and have no network limit, so one file was no slower even without the cache.
