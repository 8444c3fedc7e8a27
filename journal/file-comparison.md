# Comparing the files of the two sites

**Problem.** With 6 nodes per site, wiping b1, b3 and b5 removes all three replicas of some file groups. Repair compared replicas only with
each other, so three empty ones agreed. The site reported `in_sync` with 356 of 400 files, and the loss of site a lost `two_site` documents.

**Choice.** The state needs a proof, not the absence of a finding. Each node has a token that changes at every start and with every lost
copy. A replica that has compared a group with the peer site and lacks nothing holds a *certificate*: the site's tokens from before the
comparison. A later file is on two nodes, so the certificate holds until two members' tokens have changed. Each status collects tokens
and certificates afresh, and a group without a valid one is *uncovered*. Nothing is stored: a restart is itself a reason to compare.

| Option | Why not |
| --- | --- |
| A periodic comparison alone | `in_sync` is false until the next pass. |
| One owner per group | Its death ends `in_sync` although nothing is lost. With a certificate on each replica, two remain. |
| Any changed token voids a certificate | Every restart of one node ends `in_sync`. |
| Owe every file that only the peer has | The sites collect at different times, and a copy restarts the grace period, so files would cross for ever. |
| Compare during a catch-up | It lists and owes the backlog twice. The comparison waits while the backlog changes, and 5 or 60 s after that. |

**Cost.** Summaries are sampled three times per group and then three times per bucket; one equal sample settles either. Only a bucket that
differs in all samples is listed, 1/65,536 of the files. With hourly rounds at different times, most buckets would differ by collected
files, so both sides leave the keys that either has recently collected out of their summaries. A missing file that is unreferenced and past
the peer's grace period joins those keys. The three replicas all report a difference, and the shard owes each file once.

**Holes found while designing it.**

- A gate covered only a step's new files, so a step was `two_site` while its document was still missing. The gate now also checks the
  envelope's files in uncovered groups. It uses a cached view, which follows a change after one exchange inside the site.
- The peer's cleanup can delete a file between the listing and the fetch, which would be owed for ever. Such a record now ends when neither site has the file.
- If both sites lose a group, each certifies against the other's empty replicas. Disks that return later therefore revoke the peer's certificates.
- After a start, the index still counts the files of deleted packs. A node has no token until it has checked its log packs.
- The first version refreshed the cached view between comparisons, so a slow link froze it.

**Measured,** on a 32-core VM shared with other builds (load average about 100). At 1,500 actions/s for 38 s, with one node killed and
restarted, a status every 100 ms was always `in_sync`, and no file was owed.
With 20 nodes per site and `files/` deleted on eight, site b restarted with 1,886 of 2,000 files. Its first `in_sync` came after 1.9 s, with all of them.

## The lag of the cached view

A refresh follows a pause of 25 ms per node and waits up to 1.2 s for a silent node. Meanwhile steps were `two_site` without a check. The
gates now have their own view, which is recomputed without any call when a node fails or announces another token. A node announces a lost
copy at once. A loss that the failure detector, a read or a pack check has not yet found remains unseen; only a lookup per step would see it.

The same review found three more holes:

- A repeat passes no gate, and was `two_site` while the peer had no files. Reports now carry `has_doubtful_files`, and a repeat then asks the peer.
- A node that was down during a comparison, returned, and failed again had token 0 both times, and so counted as unchanged.
- The comparison asked only a group's members, and missed copies on other nodes.

**CPU of all nodes, in cores,** on the shared VM at load averages of 45 to 125. The load is `serafin bench --rate 1000`. The figures compare
whole binaries, so they are an upper bound for the comparison.

| Nodes per site | Idle, `05315de` | Idle, new | Loaded, `05315de` | Loaded, new |
| --- | --- | --- | --- | --- |
| 3 | 0.31, 0.30 | 0.35, 0.45 | 3.4, 3.1 | 3.6, 3.8 |
| 20 | 0.24, 0.27, 0.25 | 0.59, 0.56, 0.55 | 9.0, 7.6, 8.0 | 9.3, 8.3, 6.9 |

## A difference that cleanup deletes

In seed 901058 a site with a dead machine owed one file, and said `catching_up`, until that machine returned. The file came from a refused seal,
and a cleanup round of the other site ended 0.15 s after the comparison had listed it. Such a difference ended only when a fetch found the file at neither site,
and after a cold start with a dead machine a site cannot prove its own lack. This cause is inferred from the logs; the race was not reproduced.
The other site's answer now suffices.

That answer was first read from the table of lost files, with a second fetch for large files, which were believed not to reach the table. A test showed that they do.
The table had other defects: it drops entries once it has 1,024, and an entry outlives the answer, so a later failure of the link also ended a difference.
`Drain` now returns the answer with each failed file, and the second fetch is gone.

## A truncation that the redo hid

A test truncated all packs of a stopped site. In one run the site said `in_sync` without one file, and the loss of the other site lost it. The first read failed with
`checksum mismatch` at the record that spanned the cut, not with EOF, so something had extended the pack. It was the replay of the write-ahead log, which rewrites
small batches at their offsets. The first batch of a pack and long batches are not in that log, and became zeros. The start compared only lengths.
The test passed whenever the lost bytes were all in the log, or the pack ended in a long batch. Sequential uploads and a cut in the first record fail every time.

| Option | Verdict |
| --- | --- |
| Do not replay beyond the end of a pack | It discards intact copies of acknowledged files. |
| Note the gap in memory | The log is replaced after its replay, so a second start would not see the gap. |
| Verify every replayed pack | Each restart would read the whole index. |
| **Create `truncated/PACK` before extending the pack** | Chosen. It costs nothing without damage. |

Two more paths gave the same wrong answer. The next batch extended an active pack that was truncated under a running node; every write now checks the length first,
with one more `statx`. And a node had a token although the verification of a short pack had failed with an error such as `EMFILE`.
Damage that never shortens a pack, such as a flipped bit, is still found only by a read or by the scrub.
