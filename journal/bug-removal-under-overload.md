# EA2: a decommission lost files in one overloaded test run

**Found by** a model that worked on tombstones, in one run before the fix of [TF1](bug-sites-vouch-for-each-other.md), at a load average of 300. The full log was not kept.

**How it showed.** By its log the test was `TestDecommissionWaitsIfBothSitesHaveTheLastCopiesOnStoppedNodes`. a4 was removed 10 s after b4 had started, and then a node logged that no intact copy of a file was left.

**Cause.** Unknown. One candidate, from the code: under cluster version 3 a marker ended if every node had reported, even if the node that answered the comparison counted one as down and left it out.
From version 4 on, that answer itself counts the absent nodes.

**State.** Not reproduced in 14 runs with that fix, two of them at a similar load.
