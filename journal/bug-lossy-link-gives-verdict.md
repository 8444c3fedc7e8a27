# RT1: an overloaded link that drops packets gives a verdict

**Found by** a developer, a model, in the control runs for [HS2](bug-link-drops-large-packets.md).

**How it showed.** Under uploads and creates at both sites, a token bucket filter suddenly capped the link at 1.5 Mbit/s, below that load, with a queue of 400 ms and an MTU of 9,000.
The clients' requests shared that queue. In 7 of 8 runs of the program without the fix of HS2, a site found the other gone within 3 s, and gave `single_site` answers. At 4 Mbit/s it did not.

**Cause.** Not traced. The full queue probably drops a heartbeat and its retransmissions, and only replies to heartbeats prevent a vote. A silence of 1 to 2 s is a documented outage.

**Open.** No fix was tried. No process test shows it, because the link of `serafin dev` delays bytes and drops none.

**Test.** `TestOverloadedLinkWithPacketLossGivesNoVerdict` is expected to fail. In the detector's simulation it adds 400 ms to the round trip and drops 30% of the transmissions, which are repeated with exponential backoff.
The verdict comes after 5.7 s. The control, `TestOverloadedLinkWithoutPacketLossGivesNoVerdict`, passes. The loss rate is assumed, not measured. The simulation has no witness and no requests, so it shows the verdict and not the `single_site` answers.
