# LC1: a move could drop the only proof of an upload

## The failure that led to it was no loss

`TestDecommissionWaitsForTheNodeWithTheOnlyCopies` got 503 for two minutes after a4, which had the only intact copies, was removed. The first guess was a lost last copy, under load.
It failed again at the first attempt, and added logging showed each of the 11 files on all three remaining nodes, with the [origin](../copy-origins.md) "deleted".

`ef72624` had shortened the grace period of the test's shared setup to 1 s, and no envelope lists half of its files. One copy of an expired, unreferenced upload looks like a missed delete, and since `390b581`
is not served. With the other site down the answer is 503. No guarantee covers such a file. The test's uploads are inside their grace period again, as in `04f48ff`.

## The bug

Found by reading. A replica takes the origin of its copy from a lookup that follows the listing of the source. If the source answered the listings but not the lookups, the copies of a recent upload
stayed "uncertain" and the move ended. After the source's removal a file without other proof answered 503 until it was uploaded again.

## Fix

The last pass over a former member fails, and is repeated, if a file is unproven and that member has not answered for it.
