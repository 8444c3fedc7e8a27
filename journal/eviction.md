# Eviction

Every part of the store took a missing hot copy for a loss, an absence or a debt. Eviction makes it normal.

| Part | Choice | Rejected |
| --- | --- | --- |
| Reads by the peer | A site with an archive answers "not hot", and a second read includes the archive | One read for both tiers: a hung archive would hold the budgets of hot fetches |
| Comparison | It skips a file that this site has archived and does not need hot | The rule at both sites: a peer that has lost its locators would make this site fetch its whole archive back |
| Eviction | Neither site may need the file hot | This site alone: unequal hot tiers make the comparison list every bucket |
| A site that evicts nothing | The candidate is dropped, and the audit of references queues it again | Postponing: each archived file would return after every grace period, also with eviction off |
| Loss table | An undamaged locator ends a loss. A loss needs a reference after the miss, because a purge removes an evicted file at once | The set of collected files, which would hide real losses |
| Gate | It passes a file that only a failed archive has, as owed | Waiting, which blocks the log |
| Slow archive | A hedge to the peer after 500 ms | A short timeout, which fails every read if both archives are slow |

These options were compared by reasoning; the rejected ones were not built.

## Cleanup's search

A round asked each shard about 256 files at a time, on the shard's goroutine and with one iterator per file. Now each node gets the whole batch, and seeks it in
sorted order in snapshots of the shards that it leads. Neither the new rate nor the latency of an archived download has been measured.

## The default

`archive attach` does not evict by default. With 150 ms of delay between some nodes of both sites, creates that race with evictions and purges timed out
with 503 in 2 of 20 virtual-time runs. No file was lost. The cause is not known.
