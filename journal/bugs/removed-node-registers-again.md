# CI22: removed nodes kept the next decommission from ending

**Found by** the test suite: `TestSiteGrowsAndShrinks` failed once, with a4 still a member after 30 s.

**Cause.** A removed node no longer finds its disk in the site map, so it registered the disk again. That changes nothing, but commits a new version, and three such nodes made 2,400 in 30 s.
The removal of a4 needs its answer for the newest version. A real node exits after its removal, so there the loop would be short. The test's nodes keep running.

**Fix.** A node whose map lists it as removed neither registers nor starts a ballot.

**Test.** `TestRemovedNodeCommitsNoRegistration` fails without the fix. The first test is unchanged. It did not fail again in 47 runs without the fix, so the cause is from its log.

**Cost.** None.
