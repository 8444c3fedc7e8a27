# PR4: one node's slewed clock dated steps

**Found by** an independent tester of the fixes of clocks, a model. The [fix of PC1 to PC6](carried-time-is-trusted.md) caused it.

**How it showed.** The clocks of a3 ran 8% fast for 70 s, while no two locations confirmed a time. Its steps were 5 to 6 s ahead.

**Cause.** A node kept its own confirmed time, where the median of the confirmed times used to correct it.

**Fix.** A node takes the time of a neighbor that differs by over 0.5 s, if a third clock supports it: another neighbor's, or else the median outside the site.
The median of all confirmed times did not return, because it let a slewed site move the other's time (PC3).

A site that supports a confirmed time also keeps it within the median of its own clocks. Otherwise three slewed clocks against two moved a node's last confirmation by 1 s.
The first version of this fix spread that error to the neighbor, and PC3's script showed envelopes that expired up to 1 s early.

**Tests.** `TestRandomSlewOfOneNodeMovesNoAgreedTime` and `TestSiteWithMoreRunningClocksDoesNotSlewTheOtherSite` fail without the fix.

**Limit.** A node adopts no time that is over 1 s behind, which may have missed a suspension ([PR2](isolated-site-adopts-suspended-time.md)).
So, by reading, a fast node that misses its neighbors for over 6 s stays ahead until two locations confirm a time, or it restarts.
