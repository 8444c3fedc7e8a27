# DL1: a compaction of the records uses up the reserve

**Found by** a developer, a model, who traced one failure of `TestStepsOfThePeerStopNoNodeOfAFullSite` with 0 free bytes.

**How it showed.** A copy of that test read the free space every millisecond, on two cores. In 8 runs, 4 of the 24 small disks fell to under 0.05 MiB, and none kept over 2.2 MiB of a reserve of 30 MiB.
All 8 runs passed, because the state lasts only milliseconds. A log that grows in that time stops its node.

**Cause.** The [levels of the reserve](records-ignore-reserve.md) limit new commands, but not Pebble's compactions. A compaction frees its input only after it has written all of its output, here 13 MiB.
Its size depends on the stored tables, not on recent commands, so no charge per command covers it.

**Fix.** A compaction reads the free space after every 128 KiB of a table, and fails if under an eighth of the reserve would remain. Pebble removes its output. All compactions then pause for 10 s, since Pebble would repeat it at once.
In 10 runs of the same copy, every disk kept 4 MiB.

**Test.** `TestCompactionFailsBeforeTheDiskIsFullAndResumesWithSpace` fails without the fix.

**Cost.** One `statfs` per 128 KiB of a compaction; not measured. A compaction that would have fitted only into the last eighth now waits for space, and frees nothing until then.

**Not changed.** Flushes have no such limit: their commands were charged. The file index has a Pebble store of its own, whose compactions have none either. It takes no new file inside the reserve.
