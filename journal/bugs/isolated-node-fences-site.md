# CI12: A node that is cut from its own site fences that site

**Found by** the rerun of [N57](port-drops-large-frames.md)'s script.

**How it showed.** One node could not reach its site for 60 s, but reached the other. When its route returned, its healthy site was fenced, in 3 of 3 runs.

**Cause, read from the code.** The node took itself for the first live node of a site without leaders. After 30 s it kept trying to fence the site, and the attempt
in progress succeeded when the route returned.

**Fix.** Only a node that reaches half of its site fences it for lost quorums.

**Test.** `TestNodeThatReachesAMinorityDoesNotFenceItsSite` checks the rule; no process test can cut inside a site. Two more runs of the script ended without a fence.

**Cost.** A site that has really lost most of its nodes no longer fences itself. The other site finds it gone without a fence.
