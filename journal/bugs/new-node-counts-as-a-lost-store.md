# EX1: a new node counted as a lost file store, and the decommission of a dead node stalled

**Found by** a developer, a model, during the fix of [HX2](restored-majority-serves-at-version-1.md).

**How it showed.** In `TestUpgradeFinishesWithADeadNodeAtEachSite`, starting site b only after the first create of site a stalled the decommission in 2 of 4 runs on `831c0a4`, and 1 of 4 on `25a623b`.
A pause of 4 s before the creates and the addition of the nodes did so in 2 of 4, so the test could also fail on a slow machine.

**Cause.** A new node creates its file index, and so writes the marker `file-store-lost`. It removed the marker only if no file group listed it when its file service started.
Once a3 had been down for `replace_after`, the site map announced moves to a4 within milliseconds of its registration. If that map arrived first, a4 kept the marker.

Site a then had an absent node and a marked one, so it gave site b no file evidence, and site b got no [exhaustive certificate](sites-vouch-for-each-other.md).
Both the removal of a3 and the end of the marker need that certificate. The late start of site b only gave a3 the time to expire.

**Fix.** A group in which the node is only the target of an announced move no longer keeps the marker. Such a group sends it no writes, and the pass after the switch copies from all live members again.
Exhaustive certificates, the count of absent nodes in a comparison and the authority for negative answers already made that distinction.

**Test.** `TestStoreLossMarkerIsKeptOnlyByANodeThatReceivesWrites` fails without the fix. With it, the late start of site b passed 10 of 10 runs, and the pause 6 of 6.

**Cost.** No format or protocol changes.

**Limits.**

- A new node still keeps the marker if it stops between its registration and the start of its file service, and a group switches without it after `replace_after`.
  An independent tester, a model, showed that this stalls a decommission. It is the open bug [TX1](new-node-killed-at-registration.md).
- From the code, and not run: a node can accept a write just before it installs its first switch. If it then loses its store, and is admitted again before any node that replies has installed that switch, it drops the marker.

**What failed.** No other fix was tried.
