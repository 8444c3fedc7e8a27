# The archive

## Problem

Seven years of contracts are 4 billion envelopes. Every version of a PDF was stored three times per site: 16 times the final PDF for the three versions of the
workload `signed` (measured), and about 25 times for five. That is 115 to 500 TB on each of 2 x 40 machines, with repair and scrub working file by file.

## Options

| Option | Bytes over both sites, per final PDF of `signed` | Verdict |
| --- | --- | --- |
| Three copies of each version | 16.0, measured | The limit of the design |
| [Stored deltas](derived-storage.md), built in `423ab7f` | 6.7: its measured 2.52 per byte of all versions, times 2.67 | It cannot go below 6. One file depends on another in a different group, which changed the rules of cleanup, lookups and repair. The number of files per node stays |
| Erasure coding of our own, 4+2 | 8.0 per version, or 3.0 with deltas too; computed, not built | Needs stripes, their repair, rebalancing, deletion inside a stripe and many disks per machine, and at least six nodes per site |
| One bundle per envelope in an object store | 3.3, measured on MinIO 4+2 | Chosen. Prefixes stay inside one object, so nothing depends on anything else and a purge deletes whole objects. The price is a second system to run |

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| When does a shard maintain the due index? | Once it has adopted an archive. A backfill covers earlier envelopes, so one path serves the upgrade, a first attachment, a replaced archive and a reseeding | Always: a row per envelope for good in a cluster without an archive |
| Who deletes a due row? | Only the archiver, which reads the envelope again | Every path that removes a step |
| What happens to the locator of a damaged bundle? | It stays, with a mark | Deleting it, as first designed: the intact files of that bundle could no longer be found |
| May a locator be replaced? | By compare-and-set, and only by a bundle with every listed file that any of the envelope's bundles contains | "The last writer wins": a late leader can omit a file that has become shared, and that was evicted on the first bundle |
| What does the drain do while the archive fails? | It takes only the peer's hot copies | Waiting blocks an ordinary catch-up. Promoting fills the hot tier after a reseeding |
| How does a wiped site know that it had an archive? | Each shard commits the id that its peer reports, and returns it with the seeding | Refusing every declaration after a rebuild, which breaks clusters without an archive. A flag instead of the id, which an unmounted directory with a new identity would satisfy |
| What does a declaration wait for? | All shards search the archive for their owed envelopes first | Each shard by itself: the document of an open envelope may be only in a bundle of another shard, which has no locator yet |
| Is a read error damage? | In the scrub, if it repeats while `identity` can be read. The mark only causes a rewrite | "Only wrong bytes": one object that the store cannot reconstruct would stop the pass for good |

## A mistake

A declaration first kept every step of an envelope that had any bundle, which seemed the safe side. An independent check showed that a site in a catch-up archives
an envelope without a shared document that it still owes. The declaration then reported no lost step, and the record answered 503 for good. A step is now kept only for a file that a bundle
contains, or if a bundle's manifest is unreadable.

## Measurements

`scripts/measure-archive`, 2,400 envelopes and 300 actions/s, on one 32-core machine, three alternating runs. The weight is that of the archiver in the background budget.

| Setup | Weight | Envelopes/s per site | p99 during the backlog, over p99 before it |
| --- | --- | --- | --- |
| 2 x 8 nodes, all in memory | 2 | 263, 473, 465 | 2.2, 1.3, 1.7 |
| The same | 1 | 506, 512, 509 | 1.6, 1.4, 1.4 |
| 2 x 3 nodes, all on one disk | 2 | 79, 110, 81 | Unusable: 1.2 to 2.0 s before it |
| The same | 1 | No run finished in time | 5.3, 11.8; the third found the disk full |

Weight 1 is in use. We expected the pauses of weight 2 to protect the p99, but they follow whole batches, and a request inside a batch is as slow as before.
The target of 1.1 times the p99 holds while envelopes are archived as they end (1.01 to 1.05), and is missed during a backlog. The machine also ran both MinIO servers,
so the run cannot say how much of that is theirs. The first runs, on one disk, measured the writeback of the 25 GB that had just been written.

### A backlog yields to requests

A weight only adds pauses between batches. Inside one, 16 nodes built eight bundles each at once, and saturated the machine. Envelopes that have been due for over 3 s now each wait for the
throttle of the catch-up, which follows the machine's CPU use and the latency of live calls. An archived byte counts as four pulled ones; with one, the throttle's floor on 32 cores would be above the saturating rate (calculated).
Younger envelopes do not wait, because the throttle takes its baseline latency from the times at which nothing uses it.

| 2 x 8 nodes, 3,000 envelopes, 6 s of load | p99 during the backlog, over p99 before it | p50, ms (39 before) | Envelopes/s per site during that load |
| --- | --- | --- | --- |
| Weight 1 alone | 2.55, 1.23, 1.16 | 72, 56, 63 | 293, 455, 468 |
| With the throttle | 1.03, 1.04, 1.05 | 43, 43, 43 | 251, 297, 282 |

A later run with 5,000 envelopes, on a host with more contention, had 1.13 in its first 4 s, and 337 envelopes/s over the whole backlog.
The two targets, 500 envelopes/s and 1.1 times the p99, do not both hold on one machine that also runs both object stores. The signers come first.

The first version listed an envelope's prefix before each write, in case a bundle had survived. It now does so only if the shard owes files, the envelope had a locator, or the
direct attempt has failed. That gain was not measured by itself.

## All rules in release 0.3

### Archiving

The leader of a shard (`internal/store/archiver`) takes due envelopes from an index, 64 at a time. For each it reads the files from this site or else from the other, and writes
`SHARD/ENVELOPE_KEY/VERSION-STEP_HASH-BUNDLE_SHA256`. One command then commits their *locators*, the rows that name a bundle and its files, and queues the files for [cleanup](../docs/files.md#cleanup).
An envelope waits until its step 1 is final, because no purge would erase the bundle of a voided one.
A node runs one batch at a time, within its [background budget](../docs/files.md#background-budget). A backlog also yields to requests, and to a machine that is over 60% busy.

A bundle leaves out a lost file, and a file that another envelope of the shard lists unless it is a prefix of one in the bundle. Such files stay hot.
A locator is replaced only by one whose bundle contains all its files that the envelope still lists.

### Reading

| Request | If a file has no hot copy |
| --- | --- |
| Download | It is read from this site's bundle, verified per MiB, and not stored. After a failure or 500 ms, the other site is asked too |
| The same, without `?envelope=ID` | One batched call per node finds the locator first. At most 1,024 downloads per node wait for that; further ones get 429 |
| Record read | The file is verified in this site's bundle. If that fails, it is promoted |
| New reference, repeated signature, gate | The file is *promoted* to the hot tier: from the other site's hot tier, else from this site's archive, else from the other's |

If no archive delivers the file, the answer is 503 and no loss is reported. Only the gate lets such a file pass, as owed. An archive lacks a file only if no shard has a
locator for it, or if the locator is marked as damaged and the read fails too.

### Eviction

A shard *needs a file hot* unless its only reference is one terminal, unforked envelope whose undamaged bundle contains it. A [cleanup round](../docs/files.md#cleanup) evicts a file if:

1. Both sites have an archive and `--evict`, and no shard of either needs the file hot.
2. The leader of each shard that lists it has read the bundle past the page cache and verified its SHA-256, between two matches of `identity`.
3. All rules for a delete hold, including the grace period.

So the hot copies go in the first round after both the archiving and `--file-grace-period`. A failure postpones the file by one grace period. The
[audit of references](../docs/files.md#audit-of-references) queues any archived file that is still hot, and starts when `--evict` changes.

### Audit, scrub and repair

| Check | Schedule | Finds |
| --- | --- | --- |
| Audit: lists each shard's objects | Weekly, or four times within `erase_within`. Now: `serafin archive audit SITE --dir DIR` | Missing and truncated bundles, and those of purged or unknown envelopes |
| Scrub: reads and hashes each bundle | 8 MiB/s per node, at most one pass in 30 days. Now, without that cap: `serafin archive audit SITE --dir DIR --scrub` | Any damage |

Both survive restarts. The locator of a missing or damaged bundle is marked: it justifies no eviction, and its files become owed, so the site is not `in_sync`.
The bundle is written again from its intact parts, hot copies or the other site, and is read until then. A bundle of an unknown envelope is kept and reported.

### Erasure

A purge's tombstone deletes the locator and queues the erasure of all the envelope's bundles, with their object versions and unfinished uploads. The queue is replicated, and is normally empty
after a few seconds. A locator that arrives after the tombstone queues the erasure again, and the audit finds a later write. A replaced archive is no longer erased: delete it yourself.

### Rebuilding a site

Locators never cross the link. A [rebuilt](../docs/runbook.md#rebuild) site owes every file, and settles those of a terminal envelope as follows.

| Its archive | Result |
| --- | --- |
| Has an intact bundle | The bundle is verified and gets a locator. No file crosses the link |
| Has none, and the envelope is due | The files go from the other site into a new bundle, past the hot tier |
| Has none, and the envelope is not due | The files are fetched into the hot tier |
| Fails, or is not attached again | Only the other site's hot files are fetched. The rest stay owed |

Each site records the id of the other's archive, so a wiped site knows that it had one, and reports `archive_awaited`.

`serafin site declare-destroyed` removes the steps whose owed files the surviving site lacks. If such files exist, it answers 503 while the archive fails or is awaited, and until
all shards have searched the archive for their owed envelopes. A file in any bundle counts as present. A file in a damaged bundle is [lost](../docs/runbook.md#lost-file), and removes no step.

A site that owes the files of a damaged bundle does not seed a wiped peer. Declare the peer destroyed: it is then seeded, and its archive repairs the bundle.
