# MS1: a site that fenced itself for space at once never resumed

**Found by** an independent tester of the fixes to members and fences, a model. No release has the bug.

**How it showed.** Two disks were inside their reserves for 1 s. The site was still fenced 30 s after it had space, and its log blamed lost quorums.

**Cause.** The [fix of K36](records-ignore-reserve.md) added a second action for a full site, which was committed with the default cause.

**Fix.** Both actions commit the cause `CauseNoSpace`.

**Test.** `TestTwoFullNodesFailNoWriteAtTheOtherSite` also waits for the resume. It fails without the fix, and passed ten times with it. The tester's script passes.

**Cost.** None.
