# A watermark for the files of a restored disk

## Problem

Two confirmed [copies](copy-origins.md) prove that a file exists. Cleanup leaves at most one, but a restored disk brings another (K45b).
`TestRestoredDisksDoNotReviveAPurgedFile` served the purged file in all seven variants: two or three data directories or machines, one of either beside a node
that missed the delete, and two remounted disks. The last was not in the bug's description: such a node answered the delete, but from an empty directory.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| Distrust every copy from before the start of the process | Needs no detection, but after a rolling restart every download would cross the link, and every file would be examined again. |
| Delete a restored disk's files | They may be last copies. |
| Rewrite all origins before the node serves | The start would take time in proportion to the files, and the verdict can arrive after it. |
| A position in the pack log | Compaction moves old copies past it, a renewal does not move a copy, and a streamed file has no position. |
| A time of the store's clock | Chosen. Every index entry has one, compaction keeps it, and every upload raises it. No record changes its format. |

## Details that matter

- **The verdict on a restored machine arrives after the start.** Until then the same rule applies from memory, or repair could write a confirmed copy from two old ones.
  An ordinary reboot passes through that state, so handoffs wait: they would delete the copy that proves an upload.
- **A crash loses nothing.** A start detects the restore again until the disk is checked or reset, and both save the watermark first. A reset does not wait for a verdict, so it saves one unless the disk is known to be current.
- **A merge of two origins uses the lowered one.** Otherwise an unconfirmed copy with a later time would lift a confirmed origin over the watermark.
- **The log cannot queue the pass that confirms the copies,** because compaction marks records as examined. The pass reads the index. It costs each file of the disk one question to the shards
  (0.15 to 1.4 ms of CPU), also after the restore of a single node. It waits one grace period, as for repaired copies, so the raised upload time delays no later delete.

## Mistakes

The first build distrusted recent uploads too, and answered 404 for one whose only copy was on a restored disk: the other nodes had verified their files against an empty disk, so they ruled out a write quorum.
A further rule made that a 503, and `TestOldDisksReturnWithTheOnlyCopies` still failed. Neither was needed. If even the upper bound of an upload's age is inside the grace period,
cleanup cannot have deleted it, whatever happened to the disk. So it keeps its proof (`TestRecentUploadOnARestoredDiskIsNotRuledOut`).

It also saved a watermark at every reset. But nodes that were added after a site's backup are reset although their disks are current, and their recent uploads
then answered 503. `TestRestoredSiteMergesTheDisksOfNodesAddedLater` found that.

## What remains

The verdict is about the records. A restore of `files/` alone leaves no trace in any counter, and the manual already requires copying a data directory as a whole.
If a node ran on a second machine and then returns to the first, which has not rebooted, the anchor file there is valid. Its copies count until an observer answers, and for good if a reset comes first.
Below cluster version 5 the watermark is stored, but every copy counts. A restore that `04f48ff` has checked has no watermark.
