# K35: a witness that starts during a cut granted nothing

**Found by** a review, and reproduced by an independent tester of the record channel, both models.

**How it showed.** Kill the witness, cut the link, start the witness. All 24 signatures at their own homes answered 503 until the cut ended.

**Cause.** A witness does not trust its disk (K6), so it assumed that each site's open `Detach` had a takeover. Each assumed takeover barred the other site.

**Fix.** From cluster version 3, a site's answer says whether the peer has ingested all its takeovers. The witness then assumes none. It never lowers a number on
its disk, and still assumes a solo grant for each reported `Detach`, so recovery has the same evidence.

The answer is also a promise, since a takeover grant of the earlier run may be in flight. The leader makes a solo grant of each one that it requested before the
answer, and does not answer while it proposes a transition. A later leader can only ask the new run.

**Rejected.** Raising the numbers only for an untrusted disk: that is K6 again.

**Tests.** `TestWitnessThatStartsDuringCutGrants`, `TestWitnessThatStartsDuringCutGrantsBothSites`, `TestWipedWitnessRefusesSiteThatWasTakenOver`,
`TestTakeoverGrantEndsWithReportOrPeerResync`, and the mutations `takeover-grant-survives-report` and `report-ignores-open-mirror`.

**Cost.** A takeover that coincides with the answer needs one more request.

**What stays 503.** A group that has had a cold start, and has not compared its logs since, may have forgotten a takeover. The witness may have forgotten it too,
and the peer never saw it, so nobody can exclude it. Its answer bars the peer as before.
