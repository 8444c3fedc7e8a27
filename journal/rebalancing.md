# Moving files and changing members

All figures are from a 32-core machine that other builds kept at a load average of 70 to 170.

## Problem

Only shard replicas moved. File lists and members were fixed at bootstrap, so a machine that stayed away left its file
groups with two copies for ever. A file is durable on any two nodes of its list of five, and absent if all but one say
so. Both rules break when two nodes use different lists.

## Moving a file group

The first two options were rejected on paper.

- **Replace the list, and let repair follow.** The file service had this: members remembered who had left, and
  withheld "absent" until those were empty or down. That memory did not survive a restart, a node with an old map was
  never stopped, and requests could get 503 during the change.
- **Fence the old list, copy, switch.** Writes fail from the fence until the switch.
- **Two phases (chosen).** *Announced:* writes go to the old list, searches cover both, and the targets copy.
  *Switched:* writes go to the new list, searches cover both, and the targets copy again. Each phase ends when all three
  targets have copied from every member, each after that member installed the phase. The map is on disk before a node
  uses it, so installing it is the durable refusal, and there is no separate fence record.

The first phase looked like a mere optimization, but is needed for safety. Without it, a node with the old map can collect
"absent" from the whole old list while the file is on the new one.

A node checks the sender's version after the write is in its index, not before. A write is then either refused or
visible to the last pass, with no lock between the two. The sender waits for the new map and repeats. A large upload
cannot be repeated from the client's body, so it pins the stored copies under the new list, or copies from a node that
stored and refused it.

Pins count only on the write list. Counting any two members would accept a file that arrived on two leaving nodes after
the last pass.

A move replaces only one live replica. A copy has the time of copying as its upload time, so if all three changed at
once, a renewal between the copy and the switch would be lost.

### Sources that do not answer

Requiring that all but one source answer *with authority* would block replacement for ever after a site restarts with
one machine missing, because no node can regain authority while a member is down. So the last pass needs every member
except one that has been down for `replace_after`. With two such members the group stays switched, with three good
copies, until one returns or the operator decommissions it.

A node that restarts during a move stays without authority until the move ends. The second holder of a copy that it lost
may be outside the list with which it compares.

### Rules removed one at a time

| Change | Failing tests |
| --- | --- |
| No last pass | the model in `sitemap/file_rules_test.go`, seed 0 |
| The switch does not wait for two old nodes | the model, seed 37 |
| A redirected move forgets earlier former nodes | the model, seed 63 |
| The last pass may miss two nodes | not the model; a table test states the rule |
| Writes of an old version are accepted | `TestNodeWithOldPlacementIsRefusedAndRepeats`, `TestLargeUploadOutlastsAMove` |
| Lookups of an old version are answered | `TestNodeWithOldPlacementIsRefusedAndRepeats` |
| A pass accepts a source with the old version | `TestLastPassWaitsUntilASourceRefusesOldWrites` |
| Searches cover only the write list | that test, and `TestLostCopyIsNeverReportedAbsent` |
| Authority returns during a move | `TestLostCopyIsNeverReportedAbsent` |

The first model found only the first row. It failed one node at a time and copied quickly, so faults rarely met a move.

## Planning

Recomputing the initial ring for the new members would shift every node's range (rejected on paper). The planner instead
evicts, then separates racks, then moves one replica at a time from the fullest to the emptiest node that the racks allow.
The initial placement needs no move under it.

| Change | Groups | Moves | Necessary | Then one node fails: moves | Necessary |
| --- | --- | --- | --- | --- | --- |
| 3 to 6 nodes, no racks | 1,024 | 1,536 | 1,536 | 716 | 512 |
| 39 to 40, no racks | 1,024 | 76 | 76 | 79 | 77 |
| 39 to 40, 3 racks | 1,024 | 73 | 73 | 79 | 79 |
| 36 to 40, 4 racks | 1,024 | 304 | 304 | 109 | 77 |
| 39 to 40, 3 racks | 256 | 18 | 18 | 20 | 20 |

The excess after a failure is balancing that follows the eviction. A plan for a balanced site takes 0.2 to 3.6 ms. The price
of few moves is locality: a 40th node takes replicas from all nodes that its rack allows, and shares replicas with 26 to 39
of them, against 2 to 4 in the initial ring. The effect on message batching was not measured.

Moves that wait for a node that is down do not count against the limit of 256, so that they cannot delay the replacement
of another. With repeated crashes, up to 939 groups were announced at once.

## Members

- A node joins in two steps, invited and then member. With one step, four added machines that are not running yet would
  be a silent majority of a three-node site.
- The other site and the witness cannot read the site map, so each change becomes a numbered roster that all processes
  exchange. It is stored in the configuration directory as well as in the data directory. With the data directory alone, a
  wiped site would bootstrap with its original nodes.

## Wrong guesses

- A ballot first refused to run if any node knew a later roster. Recovery raises the roster's version, so a half-installed
  recovery blocked every later one: 7,600 ballots in 30 s. The check now applies only to a bootstrap.
- A departing leader first transferred leadership as soon as its successor was promoted. The successor had not applied its
  promotion and could not campaign, and the shard stalled until the transfer timed out. The longest wait while growing
  to 6 nodes and back was 1.44 s. With a check of the successor's applied index it was 0.40 s, and 0.65 s on two cores (one run each).
- A node that received a shard failed its readiness check until the snapshot arrived. In a site that shrinks to three
  nodes, all could do so at once. Found by review.

## Results

One run of `serafin bench` at 800 actions/s with 4 KiB files and no retries, on 3 nodes per site. After 35 s two nodes were
added to site a and one to site b, which took 4.4 s until site a was balanced, and then one was decommissioned in 2.6 s.
None of 55,305 actions failed, and the audit verified 69,446 files.

| Seconds | p50 of actions, per second | p99, per second | Longest |
| --- | --- | --- | --- |
| The 32 before the change | 36 to 42 ms | 70 to 86 ms | 107 ms |
| The 7 of the change | 44 to 77 ms | 102 to 500 ms | 541 ms |
| The 8 after, while old copies are deleted | 42 to 50 ms | 85 to 100 ms | 185 ms |

Not measured: moves of real size. Old copies go in batches with 2.5 s between them per group, so a group of millions of
files frees its space slowly.

## An occasional 503 while nodes leave

In one of three full runs of the tests, `TestGrowingAndShrinkingFailsNoRequest` saw a create answer 503 `file_unavailable` after
110 ms. The create referenced a file that was never uploaded, so 422 was due.

**Wrong guess.** A site cannot rule a file out while its group moves. Commit 17d4e36 therefore made a request ask again for up to
2.5 s. That hid the failure, and delayed every justified 503 by as much.

**Cause.** With the retry off, 24 more clients that download absent files, and a log line for every uncertain answer, the first run
failed. No search was uncertain because of a move. The partner at the other site had just been decommissioned: `Close` cancelled its
search, and it replied "unknown" through a transport that was still open. The sender took that as the answer of the whole site.
Any graceful stop could do this, also to a file that exists.

**Fix.** "Unknown" counts as a failed attempt, so up to three partners are asked. That also covers a partner that is cut off from its
own site. The timed retry is gone. `TestStoppingPartnerIsBypassed` fails without the fix.

## Removing and replacing nodes in release 0.3

- The command refuses to leave a site fewer than three nodes.
- It refuses to remove the last node of a rack or host if replicas would then be spread over fewer of them, unless `--allow-rack-loss` is given.
- The site continues if the command is interrupted. Repeat it to follow the progress, or add `--cancel` to keep the node. A restart or the loss of the site map's majority cancels it, because the map may then be an old copy.
- A running node stays until its quarantined replicas are merged, which may need the other site.
- A node that is down is removed once it has been down for `replace_after` and no shard is recovering. A shard that waits for the node needs it back, or `serafin site recover`. An unfinished merge is reported as [possible loss](../docs/runbook.md#lost-steps).
- A node that is down also needs a clean [audit](../docs/files.md#audit-of-references) that began after its failure: both sites are in sync, with no lost file and no unacknowledged [loss](../docs/runbook.md#lost-steps), and other nodes of its site hold each referenced file twice.
- If it [may have the only copy of an upload](../docs/deployment.md#machines-that-fail), it must first have been down for `--file-grace-period`. So it must if it failed before it had handed off the files of a returned disk, or if the leader of the site map has restarted since its failure. That leader counts the time from its own start at the earliest.
- `--confirm-data-loss` ends these two waits, unless the node returns first. Run it for each lost node. A file that was given up shows in `files_lost` once a request or an audit misses it.

`safe-to-stop` succeeds only if, without the node, a majority of the site's members runs, every shard and the site map keep a quorum of current replicas, and
every file group keeps two current copies. Unless the node itself is [full](../docs/runbook.md#full-disk), each of these groups must also keep a quorum of nodes with space.
The node must have no unmerged [quarantine](../docs/runbook.md#quarantine), and no files of a returned disk that are still to be copied.
What the site cannot confirm counts against it. The answer reserves nothing,
so only one node per site may stop at a time.

A site moves up to 4 shard replicas and about 256 of its 1,024 file groups at a time. A node copies from up to four
groups at once, within its [background budget](../docs/files.md#background-budget).
The old copies are deleted after the three new replicas are complete. File cleanup skips moving groups, and a round ends
when the placement changes.

A file is acknowledged with two copies. So a node that stays away may have the last one if a second node of the file group is away too, or has
restarted or lost a copy since. The group then gets three copies on other nodes, but is listed as moving. That ends when the absent nodes return, when their files are
given up, or with a clean audit once they have been down for the grace period.

- Let each process write to its configuration directory. Otherwise a process that loses its data disk knows only the nodes
  of `topology.json` until another node calls it. If all of those have lost their disks too, they can start a new site
  without the nodes that were added later.
- A node's failure domains and the witness's address cannot be changed by a command. To move a node to another rack, or to another node's host, decommission it and add it again.
