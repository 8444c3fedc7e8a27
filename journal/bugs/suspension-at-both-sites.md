# PO3: a suspended minority of each site backdated steps

**Found by** an independent tester of this round's fixes, a model. It is the rest of [PC5](time-after-suspension.md#a-suspension-without-a-takeover-pc5).

**How it showed.** Two of five machines at each site were suspended for 12 s. Up to 9 of 240 signatures got the time of the suspension's start, some on expired envelopes.

**Cause.** One outside clock counted as proof, in a reply or in a forwarded request, although it may have stopped too.
The test of the fix showed a second cause: a round reads three clocks per site, so two suspended nodes at each site could confirm their time, even to a node that had kept running.

**Fix.**

- A node also compares its clock with a quorum of its own site: beside each outside round, for a forwarded request, and while the site is isolated. Without a quorum it continues after 100 ms, as other rules refuse such requests.
- The comparison that follows a lead reads all clocks, and a site votes by their majority. So does the round that replaces a sample which has confirmed a time that another process has passed.

The request's own freshness round cannot serve, because it runs at the node that received the request, and the suspended node is the leader.

**Tests.** `TestOutsideRoundAlsoCatchesUpWithAQuorumOfTheSite`, `TestForwardedStepWaitsForTheClocksOfItsOwnSite`, `TestRandomSuspensionOfAMinorityOfEachSiteConfirmsNoTime`.

**Cost.** A forwarded action, and a write at an isolated site, wait for one or two round trips inside the site. A node runs one such round at a time, with a call to just over half of its site.
In `TestRequestsWaitForFewLocalHopsInSeries` a forwarded view, signature or seal waits for 2 more hops in series, so those limits rose by 2: from 8 to 10 for a view, and from 10 to 12 for the others.
With that round disabled, the counts meet the old limits. A seal by hash keeps its limit of 12, and the limits of reads and of writes at their home are unchanged.
While two machines of each large site have wrong wall clocks, some rounds read all clocks. No round trip between the sites is added.

**Limit.** By reading, a step can still be backdated if a *majority* of its site is suspended together with the outside process that answers first.
