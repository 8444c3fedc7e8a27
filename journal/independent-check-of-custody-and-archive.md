# Independent check of custody and the archive

Someone who wrote none of the code tried to lose a file through eviction. No `two_site` file or step was lost. One bug was found in `declare-destroyed`, and is fixed.
The check is incomplete: see [Not checked](#not-checked).

## Promises

| Promise | Check |
| --- | --- |
| A referenced file never answers 404 or 422, and downloads have exact bytes | Every answer, with ranges and with right, wrong and no envelope hints |
| Each site serves everything alone | Every record and referenced file is read while the other site is killed |
| A `two_site` write survives either site | The files of the last 300 envelopes are downloaded directly after a site is killed |
| Steps and seals never change, and a purge is never undone | Every record is compared with earlier receipts |
| No purge takes effect under an acknowledged hold | Holds and purges race at random nodes of both sites |
| Each purge and hold has an audit record | `audit list` is compared with the history |
| A damaged, restored or replaced archive is repaired, and the sites return to `in_sync` | After each fault |
| A restore keeps ids, records, seals, create keys, tombstones, holds and policies | Both clusters are compared; another library verifies the seals |
| A wrong key, or a damaged or foreign repository, gets an error | The commands as documented |

## Method

A Python client that shares no code with the store drove `serafin dev --archive-after 0s --file-grace-period 2s --gc-interval 500ms`. Its workers finished envelopes, and referenced
their files again in creates, actions and bulk sends while purging the first envelope. Nodes and sites were killed or wiped, nodes paused, the link cut, files held back, and sites declared destroyed.
Archives were unmounted, exchanged, emptied and restored; bundles were deleted, truncated, swapped and bit-flipped.

| Commit | Run | Requests | Fault episodes | Violations |
| --- | --- | --- | --- | --- |
| `9cdcd7a0` | 3 nodes per site, before eviction existed | 54,606 | 2 | [One bug](#a-declaration-kept-steps-without-their-file) |
| `ccf07477` | 3 nodes per site; 526 of 6,647 files hot at the end | 48,892 | 14 | 0 |
| `ec773ea2` | 5 nodes per site; 554 of 6,931 | 51,453 | 16 | 0 |
| `53f5d859` | 3 nodes per site; 361 of 4,112 | 28,662 | 7 | 0 |
| `ccf07477` | A backup through two failovers and a kill; an interrupted restore into 4 nodes per site and 7 shards; 392 seals; export, prune and nine kinds of damage | 11,515 | 6 | 0 |
| `53f5d859` | `serafin check --seed 901 --nodes-per-site 3 --rate 80` | 74,643 | 47 faults | 0 |

At `53f5d859` the archiver's virtual tests passed, as did the default random schedules and seeds 101 and 102 with large sites.

Directed cases on MinIO at that commit lost no file: sizes around 1 MiB, prefixes, 300 files in one envelope, and references to evicted files while one archive and the bulk channel were down, with a purge of their first envelope.
**Wrong guess:** the script expected a declaration to be refused at a rebuilt site without its archive. Its own reads had already copied every file to that site's hot tier, so nothing was owed, and the command rightly succeeded.

## A declaration kept steps without their file

A returning site archived envelopes whose shared file it still owed, in bundles that left the file out. The declaration kept the steps of any envelope with a bundle.
It reported no lost step, the records answered 503, and the sites never returned to `in_sync`. With `9e187cbb` the reproduction, six envelopes of two steps, reports 12 lost steps and recovers.

## Changed tests

| Change | Judgment |
| --- | --- |
| `b24ec168`: 120 uploads instead of 40 | As strict. It provokes a 429, and the assertion is the same. |
| `TestFeedDeliversAPurgeOnlyOnceBothSitesHaveIt` | As strict. The single attempt must still yield a purge event after the cut, and none during it. |
| `TestTwoOfFiveVotersRestartWithoutAColdStart` | As strict. It adds the liveness report that a real node gets. |
| `TestSequentialShardCallsFallWithTheNodeCount` | Its replacement requires an exact call count, and adds a silent node. |
| The archive's process tests | They have other cleanup settings, and also wait for eviction. |
| The others up to `53f5d859` | They add cases or follow signatures. None removes an assertion. |

By reading, the fix of CK3 hides no loss within the assumptions. It omits the report only if every quorum has a disk with its last writes that cannot be a restored one, and its subtraction can only undercount those.
It does drop a report for a lone site that is restored without a reboot beside an empty witness, which the docs assume away.

## Not checked

- Scopes, retention and tenant holds racing purges, quota enforcement, and erasure, other than by the authors' tests and `serafin check`.
- A full repository, a backup to S3, eviction with seven nodes per site, and the upgrade from `04f48ff`.
- Eviction with lost unsynced writes. SIGKILL keeps them.
- The refusal of a declaration on real processes.
- Of the design's nine fault tests, `53f5d859` lacks 2, 3, 4, 8 and 9, so it does not meet the condition for eviction by default.
