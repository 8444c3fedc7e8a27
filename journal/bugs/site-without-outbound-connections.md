# N58: a site that accepts connections but can open none is never taken over

**Found by** an independent tester of the record channel, a model.

**How it showed.** A firewall dropped every connection that site a opened. After 30 s its envelopes answered 503 at both sites, 24 of 24.

**Cause.** Site a had lost the other site and the witness, so it could order nothing. But it answered site b's heartbeats, so site b never asked the witness.

**Fix.** A node fails the other site's heartbeats once they have arrived for 3 s while its site finds that site gone and none of its own probes
gets a response. Both sites then see a link cut, and the witness decides as usual. No message or format changes.

**Test.** `TestSiteWithoutOutboundConnectionsFailsHeartbeats` fails without the fix, and passed ten times with it. The tester's script failed
before the fix and passes with it: site b signs 12 of 12.

**Cost.** This takeover starts about 4 s later than that of a dead site. If the site still reaches the witness, the fault counts as a cut of the link;
that case was not run on processes.

**Rejected.** The tester's rule, to fail heartbeats whenever the other site and the witness are lost. After a cut without the witness, both sites would
refuse each other for ever. So a refusal counts as a response (`TestRefusedHeartbeatsProveOutboundConnections`).
