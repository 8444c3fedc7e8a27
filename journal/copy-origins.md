# Origins of copies, instead of tombstones

## Problem

A node that [missed a delete](bugs/missed-delete.md) brings its copy back, and repair spreads it. `04f48ff` hid such files with tombstones on the nodes that had deleted them.
That evidence was negative, so every way to lose it served the file again: a wipe, a crash before the save, 65,536 further deletes, a [move](bugs/move-drops-tombstones.md).
And every way to keep it too long [hid a later upload](bugs/stale-tombstones.md). Seven bugs came from it.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Delete only with every node present | Purged files stay readable while a machine is dead. It is now the rule below cluster version 5, where no origin can be stored. |
| Tombstones in the shards | Every upload would have to end one, through a Raft log. |
| Ask the shards about every file past its grace period | That is nearly every download, and costs 1.4 ms of CPU with 256 shards. |
| Repair passes on the age of the upload | Cleanup would delete sooner on that evidence, and the log, which is the queue of candidates, would no longer be in order of time. |
| One bit, "unconfirmed", and any recent upload serves the file | It fails the existing tests, as follows. |
| Four origins, and an age with two bounds | Chosen. [The manual](../docs/files.md#missed-deletes) has the rule. |

Positive evidence fails safely: to lose it costs a question to the peer site or the shards. It lies in the record of the copy, so it is as durable as the bytes.

## Why one bit is not enough

**The store's clock stands still while the node is down.** A node that dies right after an upload returns with a copy of age zero, however long ago cleanup deleted the others.
That is probably why an earlier attempt, which tested the holder's grace period, still served 7 of 60 files. Now the store's clock gives a lower bound of the age, and the wall clock an upper one.
Only the lower bound can lead to a 404, so a wrong wall clock hides nothing. Between the bounds the answer is 503.

**A repaired copy is stamped with the time of its repair,** which keeps the bytes longer. It must not pass for a recent upload, so "upload" and "confirmed" differ.

**A wiped node and a deleting node both lack the file.** If the others have run since before the delete, they can rule out a write quorum whatever the age. They lose that
knowledge once they hold a copy, so the copy keeps it: "deleted" rather than "uncertain". That keeps the 404 for the usual case of one returned node.

## Other paths that revived a file

- A rebuilt site was owed every listed file, and stored it as an upload. The list now omits files without proof; a referenced one is owed through its envelope.
- A download that found no copy went on to read, and could meet the holder as it started. It then stored the file as an upload. Now the search itself decides, and is repeated.
- A search for references failed as a whole if one shard or the peer site was silent, or a second key of its batch was unreferenced. Now one reference suffices.

## A mistake

The first build answered 404 for a recent upload whose only copy was on a replaced node. `TestDecommissionWaitsIfThePeerSiteLosesItsFiles` found it. Descriptions of copies are negative numbers
on the wire, and the check of the placement took them for negative answers and replaced them. My own test had never moved the group.

## Cost

An ordinary download makes the same two lookups as before. A 404 crosses the link once instead of twice. A referenced file that was repaired from a sole copy costs each download
a round trip between the sites, or without the peer a search of the shards, until a round confirms its copies one grace period later. A rebuild makes two more index lookups per file.
The table of up to 11 MB, its file and its writes are gone.

A purged file now answers 503 where the release answered 404, for at most one grace period, if the node went down inside the file's grace period and has since been replaced, or another node of the list has restarted.

## What remains

Two confirmed copies from before the delete prove the file. Cleanup leaves at most one, so the second needs a restored disk (K45b). A [watermark](restore-watermark.md) now covers that.

During a rolling upgrade, a round that `04f48ff` leads can still delete without a node, and copies that tombstones hid at the upgrade count as uploads until cleanup deletes them.
