# RT1: an overloaded link that drops packets gives a verdict

**Found by** a developer, a model, in the control runs for [HS2](link-drops-large-packets.md).

**How it showed.** Under uploads and creates at both sites, a token bucket filter suddenly capped the link at 1.5 Mbit/s, below that load, with a queue of 400 ms and an MTU of 9,000.
In 7 of 8 runs a site found the other gone within 3 s. A later run in network namespaces, with the clients and the witness on another network, gave 515 `single_site` answers in 20 s. The filter dropped 12% of the packets.

**Cause.** Only a node's reply to a heartbeat kept it out of a vote. Each node has one connection for those, and TCP's backoff silences it for seconds after a few losses, while other connections deliver.
The detector then reset that connection, and a new handshake, with its timeout of 2 s, often failed for 20 s.

**Fix.** Silent nodes do not count towards a vote while their site still answers any call, unless a node that answers promptly shows that the link is not the cause.
After late replies, the site's own requests count too, for up to 5 s since the last reply. The silence counts as before if:

- the traffic is of a kind that a fenced site sends;
- any node of that site fails heartbeats, as one does that has lost its majority;
- the node has failed an MTU check, or has been silent for 20 s.

The detector also keeps a silent connection, unless all traffic has paused for 1 s since it fell silent. This only delays votes and resets, and changes no message, so it needs no cluster version.

**Tried first.** With replies as the only evidence, 1 of 4 runs at 1.5 Mbit/s still had verdicts. A node went without any reply for up to 1.9 s, but never without any frame for 1.5 s.
That version also honored a refusal only for the refusing node, so the survivor of a lost majority delayed the verdict by 20 s. `TestRepliesOfIsolatedSurvivorDoNotDelayVerdict` shows that.
Without keeping the connections, one configuration was free of verdicts in ten short runs, but three others had verdicts in 7 of 10 runs of 30 s. In some, a node saw no late reply at all, because only new connections delivered any.

**Result.** Seven runs of 30 or 60 s at 1.5 Mbit/s, with BBR and CUBIC and MTUs of 1,500 and 9,000, had no vote and no `single_site` answer. A cut at the end of two of them gave verdicts after 3.2 to 4.3 s.

**Tests.** `TestOverloadedLinkWithPacketLossGivesNoVerdict` and `TestRepliesOnDataConnectionPreventVerdictUnlessFencedSiteWouldSendThem` fail without the fix.
`TestLossOfSiteBehindOverloadedLinkGivesVerdict` and `TestLossOfMostOfSiteBehindOverloadedLinkGivesVerdict` bound the delay. `TestSilentConnectionsAreResetOnlyWithoutOtherTraffic` covers the reset. No process test covers it, because the link of `serafin dev` drops no packets.

**Cost.** On such a link most writes now get 503 or 429 instead of `single_site`: 78% to 95% in these runs. If the routes to most nodes of a site fail while the others answer late, the verdict takes up to 20 s instead of about 2 s.
A reply is late if it takes 150 ms more than the shortest round trip, whose estimate rises by only 50 ms per minute.

An [MTU precheck](link-drops-large-packets.md) failed in two of the seven runs, without a vote.

## EE5: a link that delivers nothing for seconds

At 0.5 Mbit/s with an MTU of 9,000, which is seven full packets per second, both sites still had a verdict within 15 s, and so gave `single_site` answers because of overload.
With an earlier version, nodes received no frame at all there for up to 15 s. A node that receives nothing cannot tell that from a cut, after which the site must accept new envelopes within 3 s.
A longer timeout would break that promise instead.

A model that did not write this argument checked it. It holds for the first silence, but not once the link has shown that its silences end by themselves.

**Fix.** A round trip that has twice risen by 300 ms, with neither a prompt reply nor a steady second since, is *persistent jitter*. While that holds and the witness hears the other site, a verdict needs a silence of twice the longest round trip of that time, and at most 5 s.
The witness stops hearing a lost site within 0.7 s, so its failover takes no longer. A constant delay gives only one such rise.

**Tests.** In `TestLossyLinkToASiteThatTheWitnessHearsRarelyGivesAVerdict`, a minute with a loss of 40% gives a verdict in 10 of 40 seeds, and in 35 without the fix. The other tests of `jitter_test.go` bound the delays. All run the detectors in a simulation; no real link was tried.

**What failed.** Three replies with equal round trips first ended the jitter. The replies that the end of one stall releases are equal too.
The next version ignored prompt replies, so that it also covered a site whose cores stall again and again (K38). That looks exactly like a link that flaps, and `TestFlappingLink` then had 209 requests refused in a cut. An independent tester, a model, found the same (JP1).
A fixed silence of 20 s gave no verdict in 8 of 8 seeds at a loss of 45%, but refused creates for that long in a cut.

**Cost.** If a link with persistent jitter is cut, the verdict takes up to 6.6 s instead of 4.3 s in the simulation, with the retransmissions in flight.

**What remains.**

- The first silence of 2 s, if it precedes the second late reply. In the simulation, a sudden loss of 60% began so in most seeds. Every process then has the messages of a cut, in which creates must be accepted.
- A site that the witness does not hear either, as when both share the lossy link. It has the messages of a lost site, which must fail over.
- Stalls of over 2 s with prompt replies between them, which a flapping link gives too.
- A silence of over 5 s, as most minutes have at a loss of 45%.

`TestLinkThatDropsMostPacketsGivesNoVerdict`, with a sudden loss of 60% and no witness, is expected to fail.
