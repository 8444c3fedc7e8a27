# K1: a start on empty disks discards the writes of an outage

**Found by** an acceptance test of `05315de`, by a model.

**How it showed.** Two or three nodes started once without their volumes while the other site was down. After the disks were back, every write of the outage was gone.

**Cause.** Empty nodes bootstrapped a new site, and the returning disks were then reset as obsolete.

**Fix.** A site starts from nothing only with the marker from `serafin init`. A disk that does not fit is quarantined and [merged](../merge.md). See [returned disks](../returned-disks.md), also for what failed.

**Test.** `TestUnmountedDisksLoseNothing` fails on `05315de`, and passes since 423ab7f. So does the script.

**Cost.** The site answers 503 until its disks return or an operator runs `site recover`.
