# TX1: a decommission stalls after a new node was killed at its registration

**Found by** an independent tester of the fix of [EX1](new-node-counts-as-a-lost-store.md), a model, on `bdaa5ca`.

**How it showed.** With four nodes per site and a `replace_after` of 3 s, a3 died, a1 restarted and site b was killed. The new node a5 was killed at `registered an empty disk`, and restarted 7 s later. Site b then returned.
`node decommission a3` stayed at 1,024 file groups in 3 of 3 runs, observed for up to 130 s, while both sites said `in_sync`. `--confirm-data-loss` ended it, and no file was lost.
It did not stall if a5 was killed once ready (3 runs), without a1's restart (1 run), or with site b up (2 runs). This breaks the guarantee that a decommission completes once faults end.

**Cause.** The marker was observed, and the rest is from the code. File groups switch without a5, which then counts as a member that may have received writes, so `loadStoreLoss` keeps its marker `file-store-lost`.
The absent a3 and the marked a5 make a `gapStoreLoss`, so site b gets no [exhaustive certificate](sites-vouch-for-each-other.md). Both the removal of a3 and the end of the marker need one.

**State.** Open. No fix was tried: the bug loses nothing, a wrong fix could lose files, and there was no time to test one independently.

A fix needs durable evidence that no store of the node has ever accepted a write, such as a record in the site map that its file service has never started.
That evidence must not outlive the first write through a wiped disk, a lost `files/`, or a restored disk or site map. Otherwise a decommission could remove the last copy of a file. A new replicated rule also needs a cluster version.

**Test.** `TestDecommissionFinishesAfterANewNodeWasKilledAtItsRegistration` is marked as expected to fail. A FIFO in a5's data directory blocks its file service until the kill.
The test failed 10 of 10 runs, in 27 to 37 s, with a3 in 1,024 file groups and the marker on a5. With the marker deleted before a5's restart, it passed 2 of 2.

The test keeps a5 and site b down for 3 s after the switch. Without that, only 5 of 14 runs stalled, although a5 kept the marker in the four passing runs that logged it. The reason is not known.

**Cost.** None: no production code changed.

**Later.** The [audit of references](../reference-audit.md) and its removal rule replaced this mechanism and its unit tests, and closed what is called open above.
