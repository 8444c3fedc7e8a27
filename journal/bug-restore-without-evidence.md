# U3, RS1: machines that were restored or replaced whole were trusted

**Found by** models that tested and reviewed recovery. RS1 was found by a model that read the code while fixing U3.

## A lone site is restored with its anchor files

Site a holds a grant, is cut from the witness, is copied, seals envelopes, and is restored whole. It sealed them again with no operator command.
After a power loss at the moment of the copy, every disk and every observer would hold the same bytes. So any rule answers both cases alike, and the answer must be 503.

Dropping the exemption for a grant in `mayHaveUnobservedSteps` was not enough (RS1). The second seal also appeared:

- with site b running, whose counters and log show nothing of what a did alone;
- after `declare-destroyed b`;
- on private envelopes, which need no grant.

### The fix

A group whose disks *may lack their last writes* is confirmed unaided only if the peer's log and the witness exclude steps of its own.
Its private envelopes wait in any case. Two things prove the last writes: the final counter of a graceful stop, and an anchor file that was not restored. The anchor
now holds the kernel's boot id, its inode number and the time of its last write, which must match its change time.

| Alternative | Why not |
| --- | --- |
| Require an observed stop in all these cases | Kills and cuts alone would need an operator, even with both sites back. An observed kill also hides the last 100 ms. |
| Also drop the exemption for proven disks | Tried: a lone site then needed an operator after most kills, and `TestOldDiskWaitsForTheLateVoter` failed. It matters only if the anchor's file system is rolled back without a reboot, and then only delays the second seal until site b returns. |
| A second anchor in `/dev/shm` | Shared between users, often small, and never cleaned up after a kill. |

A final counter proves the end of a run, but not that no run followed. An independent tester of grants, a model, restored cold snapshots after both sites had
run while cut from the witness, and got second signatures (GR3). So rebooted machines also wait while the other site is silent, unless it is declared destroyed
or most of their own site has kept running: `TestMachinesRestoredToAGracefulStopSignNothingTwice`. A lone site that reboots whole thus needs that site or `site recover`.

An anchor of `fa3a08f` has no stamp, and counts as proven. Otherwise a stopped cluster with an open grant would need an operator after its upgrade.

A takeover by such a group used to drop a purge or a conflicting step that it may have confirmed and forgotten. It now applies the purge, and keeps the step as a fork.
That part reuses the rule for [possible loss](doubtful-takeover.md), and was not reproduced on processes.

**Cost.** `site recover` is needed after every power loss of a site that runs alone, and after a kill of such a site if its configuration directories are read-only.
A site that returns from a power loss waits for the witness, unless the other site has taken over.

**Tests.** `test/recovery/restored_machines_test.go`. Its three cases of RS1 had 45 to 1,630 violations without the fix. The recovery model has the mutation `restored-machine-is-trusted`.

## An isolated site is replaced

Site a creates an envelope while cut from both others, and starts again without disks and anchors. It was rebuilt unaided, and a repeat made a second envelope.

If two nodes have neither a disk nor an anchor, the bootstrap now waits for the disks,
`declare-destroyed` or `site recover`, which reports possible loss. A wiped site keeps its anchors, and is rebuilt unaided as before.
The first fix exempted an observed stop. An independent tester of grants, a model, then started the site again in isolation before replacing it (GR4).

**Cost.** A site that was in sync and burned down needs one of the two commands, as the runbook already told.

**Tests.** `TestIsolatedSiteReplacedWithoutAnchorsMakesNoSecondEnvelope`, `TestReplacedMachinesNeedTheOperator`.

## What no rule can fix

- **`site recover` while the newest disks are unmounted** lets envelopes be sealed twice: `TestRecoveryWithoutUnmountedDisksSealsNothingTwice`, expected to fail.
  An unmounted disk and a destroyed one leave the same bytes on every running machine, and nothing there tells which envelopes went on. A rule that refuses in the first case
  refuses for ever in the second. The store knows which nodes lack their disks and that steps may be lost. It names the nodes before the command, reports the loss after it, and keeps
  both seals as a fork when a disk returns: `TestRecoveryWithoutUnmountedDisksReportsTheLossAndKeepsBothSeals`.
- **A site that is restored whole to a time when it was in sync,** after it has created envelopes in isolation, equals one that lost power at that time. That one must resume unaided.
- **Both sites restored whole** to one moment since which the witness has heard nothing equal both after a power loss. They still confirm each other, because refusing would end unaided restarts of the whole cluster.
- **A snapshot with the machine's memory,** or a rollback of the anchor's file system without a reboot, restores the stamp too.
