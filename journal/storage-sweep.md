# Checking storage faults

## Problem

The random faults stayed inside the old promise, one disk of a site at a time, and found nothing in `05315de`. The new promise is stronger:
a step is never lost while one intact copy exists. With faults on up to three disks some losses are legal, so the checker must know which.

## Which losses to excuse

| Option | Result |
| --- | --- |
| Every `single_site` write of the site | Rejected. It excuses exactly the bug that matters: the last intact replica is deleted. |
| The writes acknowledged while no intact node ran | Rejected. A follower lags by an unknown time, and with over three nodes the checker would need the placement. |
| Open the disks with the server's code | Rejected. The checker would share the server's bugs. |
| Search the intact disks for the bytes of each request's id, and the first and last 16 bytes of each file | Chosen. One pass, and no knowledge of any format. A compressed table hides an id, which only makes the check less strict. |

A `two_site` write is never excused. Nor is a step that any later read returns, so serving an old version before a merge is a violation.

## Does it find bugs?

`serafin check --storage --server OLD_BUILD --seed 1 --parallel 4 --rate 100 --recovery-timeout 15s`, 73 seeds with `05315de` as the server:

| Finding | Seeds |
| --- | --- |
| An acknowledged step is lost | 11 |
| A terminal state or a seal changes | 9 |
| No convergence | 11 |
| Two envelopes for one key at healthy sites | 58 |

That run searched both sites' disks, the first mistake below, and the old build lacks the operator's commands, which counts as no convergence.

While the recovery was being written, the sweep and the random mode found these defects in it:

- The original disks of a site that had been rebuilt on empty directories were judged current, and answered 404 for `two_site` envelopes.
- A log that had been rolled back reused positions, so an old feed cursor skipped new events.
- A new cluster replaced its first site map during the bootstrap, and never became ready: 2 of 36 starts on a loaded machine.
- A shard that stopped in the middle of a replica move was never confirmed.
- The last replica's newest create was not merged if the other site had accepted the same request.

## Mistakes of the checker

- It searched both sites. A retry at the other site puts the same id there for another step, so legal losses were reported.
- It counted a file in `commit.log` as a copy after its pack had been deleted. A checkpointed record is no longer replayed.
- It allowed a repeat of an event only if the first delivery preceded the fault. The surviving node delivers events for another second.
- It counted an answer that it had revoked as a refusal, which gave false `signing_continues` findings in 15 of 255 cases.
- It took an unmounted disk that returns for harmless. The directory that it hides may have become a voter, and is then a lost disk.
- It did not bound the start of a cluster, so the bootstrap defect looked like a slow seed.
- It watched no process while it waited to restart one, and so missed that a whole site had stopped itself.
- It forgot `expires_at` with a revoked create receipt. In seed 2108027 such an envelope survived three damaged disks, had expired, and was purged before any read
  returned it, which was reported as the purge of an open envelope. The history cache and the merge were wrong suspects: the feed had delivered the expiry 6 s before the purge.

## An id on a disk is not always the step

Seed 7 once reported a lost step and a lost create on a machine with a load of 300. Both requests were in flight when b3 was killed, got their receipts 1.9 s later, and had their ids on its disk.
Then b1 and b2 were rolled back. The disks were not kept, so the case was rebuilt in virtual time, with 36 signatures in flight at the kill.

| b3 leads a shard, and has appended the request | After `site recover` |
| --- | --- |
| The others got the entry, but their replies did not reach b3. The receipt is for that entry | Every such step is restored with its hash, in 28 runs |
| The others never got it. The receipt is for a retry under their new leader | b3's attempt is restored: the same request with another time and hash |
| The same, and the new leader's entries reached b3 before the kill | The step is absent, as in seed 7. The id remains in `commit.log`, in an overwritten entry |

In the last two rows no intact disk ever had the acknowledged step, so the store is right and the search was too strict. It now ignores an id on a killed node's disk if no answer had shown the step by the kill.
That would also excuse a loss in the first row, which `TestMergeRestoresAcknowledgedStepsFromAnUncommittedTail` therefore checks.

## Runs

Each round ran the sweep and the random mode side by side, for about 10 minutes or less, on VMs with 8 cores.

| Commit | Seeds | Findings |
| --- | --- | --- |
| 2ea2fb4 | 411 | One failure of availability, fixed in 1392e03 |
| 1392e03 | 331 | None |
| dda4c20 | 616 | 9 [forks of unacknowledged steps](merge.md#steps-that-may-never-have-been-acknowledged) |
| 5c0ab36 | 679 | 2 [withdrawn creates returned](merge.md#a-create-under-another-id); one [file stayed owed](file-comparison.md#a-difference-that-cleanup-deletes) |
| abbe5bf | 697 | None, and one more seed without a verdict |

At 3 findings in 679 seeds, one clean round is weak evidence for the last two fixes.

The seed without a verdict, 1211006, led to [a needless fork and a defect of decommissions](needless-fork.md).

## A purge that forked its own branch

In seed 2106018 of `8945481`, two completed envelopes got a purge during a cut, and then three disks failed. One node's Pebble log was replaced. The merge of its replicas
forked both envelopes, although the live chains were the purged ones. The merge identified a purged branch only by the feed row of the live chain's last step, so a replica that
had lost that row but kept the purge looked like another branch. The disks were not kept, so the lost rows are inferred from the logs and the code.

| Option | Result |
| --- | --- |
| Purge unless a row contradicts the live chain | Rejected. It can delete another branch's acknowledged steps. |
| Compare the purge's version and status | Rejected. Two branches can complete at the same version. |
| Store the last step's time in the purge's step row and feed row | Chosen. Either row identifies the branch, and the step row also replaces a lost event. |

The seed forked in 2 of 3 reruns before the change, and in none of 10 after it.
A purge still forks if the live chain is shorter than the purged one and no surviving row connects them.

## `single_site` in a rolling restart

Seeds 2107002, 2107007 and 2107016 ran on one slow VM, and gave `single_site` without any verdict that the peer was gone. In the first, a node restarted while another
counted as down for 0.25 s, which is a cold start of their shards. The confirmations took 1 to 3.5 s, and the peer detaches from an unconfirmed group after 1 s.
The other two also detached around a cold start. This is not fixed, but [a related cause](needless-fork.md#a-cold-start-for-a-slow-voter) is.

## A wipe before a cold start was confirmed

Seed 2211000 of the random mode (`4156fbc`) did not converge. Site b held a grant, restarted, and stayed unconfirmed during a cut. Node b1 was wiped 0.2 s after the cut ended,
before any shard was confirmed. With an open grant and a missing voter, a shard [needs `site recover`](replica-verification.md), as `serafin status` said.
Site a's merge and the wiped witness were waiting too. A deadlock between the newer recovery rules was a wrong guess: this rule predates them, and neither the server nor the model changed.

`convergence` allows the command here, but the checker did not run it, for two reasons.

| Mistake | Change |
| --- | --- |
| It counted only restarts that ended after the node's episode began. The site had reported itself repaired while it was unconfirmed. | A kill of the whole site counts until the next `in_sync`. |
| It waited for `shards_unavailable`, which omits an unconfirmed shard that has a leader. | It also acts if the site stays unrepaired for 8 s and `serafin status` advises the command. |

`TestDiskIsWipedBeforeColdStartIsConfirmed` reproduces the wait, and converges after the command with no loss.
So did one run that also wiped the witness and remounted a disk at the other site. The seed itself was not rerun.

## Rounds after the new file path

Both modes ran side by side for 4 to 8 minutes.

| Commit | Findings |
| --- | --- |
| 6c07a0c | A panic in the merge in many seeds, a crash loop on a damaged pack index, and missed time limits in most random seeds |
| 8945481 | A needless fork, a false purge finding, `single_site` answers on one slow VM, and missed time limits in 5 of 18 random seeds |
| 4156fbc | 4 of 208 seeds: a needless fork, a false cold start, a missing `site recover`, one late answer |
| 4e98128 | 5 of 169 seeds: three errors of the checker, one refused upload, and one `single_site` answer (2309015), whose evidence was not kept |
| 4e2ecc6 | 2 of 178 seeds: one late answer, and one status with a node down before its recorded stop |
