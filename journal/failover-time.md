# The longest wait when a machine or a site dies

The verdict on a site has since been [delayed](bugs/short-stall-gives-single-site.md) by 0.4 s, and by 1.4 s after a link cut. The [protocol](../docs/protocol.md#timing) has the current timeouts.

## The problem

At 3,000 actions/s the longest wait was 0.55 to 0.68 s after a node was killed, 1.14 s after one was paused, and 1.25 s after a site
was killed. The goals are 0.5 s and 1 s. A site's return cost 1.1 to 1.2 s here, and up to 3.2 s on separate machines.

All figures are from one 32-core VM with 3 nodes per site and a 30 ms round trip. The cluster had 18 cores, and other builds ran on the
rest (load average 30 to 110), which visibly disturbed some runs. Each figure is one run of `serafin bench --retries --series` with
`serafin fault`. The causes come from a throwaway build that logged every slow gate, peer call and request.

## A machine

Each row adds one change to the row above.

| Change | Killed | Paused |
| --- | --- | --- |
| Before | 675 ms | 1,138 ms |
| The client leaves a silent node after 300 ms instead of 1 s | 568 | 781 |
| The router takes the peer's leader from that leader's first call, and reports slow calls after 100 ms | 569 | 678 |
| A node of the own site is down after 150 ms instead of 300 ms (traced build, disturbed run) | 697 | 746 |
| A staged file is sent again when its node at the peer site is silent | 470 | 479 |
| All such files are sent again at once, not each after its own 185 ms (with unrelated speed-ups) | 383, 443, 368 | 475, 461, 402 |

Two later runs, on a more disturbed machine, gave 530 and 495 ms for the kill, 484 and 459 ms for the pause, and 538 and 151 ms when the node resumed.
So 0.5 s is usually met, with no margin.

**My first guess was wrong.** I expected detection and the search for the new leader to be all of it, and shortening both gained next to
nothing. The trace showed new leaders after 200 to 300 ms, and then gates that waited 200 to 350 ms more. Files on their way to the dead node
were lost, nobody waited for them at the sender, and the new leader's gate began its wait for "files in flight" only after the election.

What is left: the election ends 150 to 300 ms after the fault, bounded by the followers' 250 ms promise. The peer learns of it 15 ms later,
a forwarded action is parked for up to 50 ms, and the shipper asks for the position before it ships, which makes two round trips. The promise was
not shortened, because detection takes as long.

The client abandons a node sooner only on relative evidence: half of the site has answered the probe, and the node has answered no request
at all. A call that cannot be repeated still waits 1 s.

## A site

| Change | Longest wait |
| --- | --- |
| Before | 1,248 ms |
| The changes above, and a lease between the sites of 700 ms instead of 800 ms | 1,125, 1,163, 1,302, 1,138 |
| The verdict ends an upload's wait for the peer, which first finished its attempt (with unrelated speed-ups) | 852, 1,024, 950; later 990, 1,048 |

In the traced runs the verdict came 800 to 900 ms after the fault command started, and the takeover 50 to 100 ms later. The verdict's own
timing is unchanged: see the comparison below. With 40 nodes per site on this machine, all 256 shards were taken over within 1.2 s, so
the handoff does not grow with the site. The longest wait there was 1.22 s at 500 actions/s (1.74 s before, with the same client), and 2.1 s
at 1,000, where the generator itself lagged by up to 0.7 s.

## A site's return

A restarted site passed `/readyz` at once, and clients came back to shards that still took themselves for the home. Each write was held until
the peer's `Takeover` voided it. That entry queued behind the peer's last attached entries, whose gates waited for files that were lost with the
site. Now those gates fetch at once, and `/readyz` fails until the takeovers are mirrored. After an outage of 6 s the two changes
together took the longest wait from 1,102 to 340 ms; after 2 s it was 285 to 463 ms, which is no gain over the 431 ms measured before after 3 s.

After a fence the return cost 2.6 s. A fenced node drops probes on a working connection, and the next probe waited up to 3 s for their timeout.
A sign of life now resets such a connection. With that and the changes above, the same run took 533 ms.

**Not solved for large sites.** With 16 nodes per site the return cost 1.6 s, and with 40 it cost 5.7 s (6.1 s before). The waits are at the
survivor: its answers need express copies as soon as the peer answers, while the peer still opens several TLS connections to every other node and
fetches the backlog. Here 80 nodes shared 18 cores for that, so these runs overstate it. I did not profile them. A site that resumes from a pause
is not covered by the readiness check.

In those two clusters a single node cost 0.52 s (paused) and 0.68 s (killed) with 16 nodes per site. With 40, a pause cost 1.4 s, against 0.55 s before,
in one run each. That run's cold start had stalls of 0.8 s, which extend the timeouts (below), but the cause is not proven.

## A node cut from its site

Its requests waited for their full timeouts, 3.9 s. Now it resets its data connections and fails its shard calls when it finds itself isolated,
after about 0.8 s. The local cluster cannot make this cut, so only unit tests cover it.

## Short against long timeouts

`scripts/measure-false-verdicts` gave the last four rows. A node that is wrongly found down counts once per observer, and loses its leaderships if
its followers believe it. "Short" also halves the lease, the witness's silence and the client's probe timeout; it is the commit "Try short failure timeouts".
"Long" and "Fixed" change only the two timeouts and set `maxSlackTicks` to 0.

| | Short | Fixed | **Adaptive** | Long |
| --- | --- | --- | --- | --- |
| Timeout of a node of the own site | 50 ms | 150 ms | 150 to 550 ms | 500 ms |
| Silence for the verdict on a site | 250 ms | 600 ms | 600 ms | 1,500 ms |
| Longest wait, node paused | 497, 447 ms | not run | 475, 461, 402 | 891, 730 |
| Longest wait, site killed | 646, 540 ms | not run | 852, 1,024, 950 | 2,506, 2,073 |
| Found down in 20 s; a node pauses for 250 ms every 2 s | 20, 18, 52 | 18, 18 | 2, 2, 4 | 0 |
| Found down in 15 s; 2 cores, 4 spinning processes, 300 actions/s | 433, 525 | 11, 10 | 0, 0 | 0, 0 |
| Longest wait in those runs | 9.0, 7.1 s | 7.7, 3.3 s | 0.8, 6.1 s | 1.2, 2.2 s |
| False verdicts on a site in these runs | 0 | 0 | 0 | 0 |

Below 150 ms the node timeout gains nothing, because the promise and the lost files take over, and it makes a starved cluster much worse. A fixed 150 ms
still gives needless elections. So the timeout adapts: a reply or an own tick that was late by 50 to 800 ms adds twice that time, up to 400 ms, and this
decays by 50 ms every 3 s. The price is that a real failure in the 24 s after a stall is found up to 400 ms later. The waits of the starved runs follow
the other builds more than the variant.

The short verdict would save 0.4 s, and starvation did not trigger it, since nodes that starve together do not count each other's silence. I kept 600 ms
anyway. Any stall of the link or of a site beyond about 0.4 s would give `single_site` answers, and two TCP retransmissions take 0.6 s. The simulation's
`TestSuddenDelayGivesNoVerdict`, a round trip that jumps to 500 ms, describes such a case.

The adaptive timeouts then ran for 7 minutes at 500 actions/s, at a load average that fell from 41 to 13: no node was found down, and there was no verdict.

80 idle nodes used 0.93 cores, against 0.92 before: the detector's tick is now 50 ms, but it ticks only while a reply is late.

## Silences over 4 s under saturation

`final-check.md` left the cause open. I ran `serafin check --seed 92006 --rate 1500 --duration 40s --enforce-timing` on 3 shared cores, with a build that
logged the start and duration of each slow handler. It reported 11 silences; the five printed were 4.3 to 4.5 s. Two of them were purges, which could be
matched with the log:

| Client's wait | Before the handler | In the handler | After it |
| --- | --- | --- | --- |
| 4.52 s | 0.50 s | 3.59 s | 0.43 s |
| 4.53 s | 0.50 s | 3.70 s | 0.33 s |

So the node kept its limit, and the rest was spent in the run queues of the recorder, the proxy and the node. No timeout inside the node can bound that, and
a lower one would fail more requests during handoffs, so nothing changed. Staging a file still restarts the timer, which this run did not show to matter. The run
also had two `status_follows_faults` findings: site b called the witness unreachable just after site a had resumed from a pause on those 3 cores.

## The verdict depended on file traffic

After the recovery work, `scripts/measure-failure ./serafin 10000 kill a` showed a handoff about 70 ms later than on `05315de`. I suspected the witness and
the leases. The logs cleared both: every first request got its takeover, and the whole difference lay before the verdict on the peer site.

A node's silence counts from its first unanswered probe, and a vote needs two of three nodes. A trace showed the first probe about 110 ms after the
kill, from a slow shard call. The second node was probed only when a file call gave up on it: after 241 to 273 ms on `05315de`, and now after 244 to
328 ms (6 nodes each). I did not find out which change moved the file calls. Instead, a reported node whose probe is 100 ms late now causes a sweep.

| Four alternating runs, load average 100 to 150 | Verdict | Last takeover | Longest wait |
| --- | --- | --- | --- |
| `05315de` | 813 to 954 ms | 851 to 996 ms | 872 to 996 ms |
| With the sweep | 730 to 805 ms | 776 to 860 ms | 795 to 849 ms |

The first two count from the start of `serafin fault`. The required silence is still 600 ms, but it starts earlier, so under load the shortest stall
that gives a verdict has fallen by about 0.1 s too.

## The timeline of a silent site

In virtual time, with 3 nodes per site, a round trip of 30 ms and 200 to 300 actions/s:

| Wait | ms | Needed? |
| --- | --- | --- |
| A shard call counts as slow, and its node is probed | 100 to 125 | A shorter time would probe on every slow commit. |
| The other nodes are probed, if all of a node's calls go to one | 0 to 150 | No. A slow call now causes the sweep as soon as no node of that site has replied for a tick. |
| Silence, in ticks of 50 ms | 1,000 to 1,050 | Yes: a stall of 1.1 s must give [no `single_site`](bugs/short-stall-gives-single-site.md). |
| The witness is asked for a takeover by the peer, and the `Detach` commits | 31 | Yes. An answer from before the verdict could precede a pause of this site. |
| The grant, and the `Takeover` commits | 32 | Yes. The grant names the committed `Detach`. |

The client leaves the silent site after 750 ms, and the leases expire after 735, so neither adds anything. The earlier sweep alone took the longest wait from
1,175 to 1,311 ms (6 runs) to 1,152 to 1,271 ms (over 40 runs). So 1.2 s is the floor itself, before any computation. Counting the silence from the last reply would gain 0.1 s,
and was not built, because it shortens the stall that the store survives.

**A site that only its clients reach** held each request until 2 s after its verdict, or for 3.4 s if the step was appended, although the peer had taken over after 1.2 s.
The peer in turn held requests for envelopes that it lacks until 2 s after its verdict. Both now answer 503 as soon as no transition can help, and the client changes
sites. For older envelopes the longest wait fell from 3.3 s, the end of that cut, to 1.18 to 1.37 s. The price: if such a cut ends within those seconds, a request that
would have waited and succeeded is repeated. An envelope whose create was in flight at the cut, or whose next file was uploaded at the other site, still needs both sites.

## Timeouts in release 0.3

| Value | Setting | Where |
| --- | --- | --- |
| Lease from the peer, for creates | 700 ms, renewed every 250 ms or by a read | `internal/records/shard/lease.go` |
| Lease of an unused shard, in clusters with over 64 shards | renewed every 500 ms; lapses once its node has been unused for 15 to 30 s, and the next create costs one more round trip | `internal/server/node` |
| A site's verdict that its peer is gone | after 1 s of silence, or 2 s while the witness hears the peer, plus 0.1 to 0.3 s to probe all its nodes; the silence rises to at most 2.4 s while stalls of 150 ms or longer, of the node itself or a third of a site, take over 5% of the time, and for up to 18 s after that | `internal/cluster/liveness` |
| The verdict on a congested link, where no node of the peer answers heartbeats promptly | the silence counts from the last reply of any of its nodes to any call, or from their last request within 5 s of that. At most 20 s, and no delay while one of them fails heartbeats | the same |
| A site that receives heartbeats but can open no connection fails them, so that its peer sees a cut too | 3 s after its own verdict | the same |
| A silent node of the own site is down | 150 ms after a heartbeat or a slow call; up to 550 ms after recent stalls. Heartbeats inside a site and their replies have 9,000 bytes, so a node that loses large frames is silent | the same |
| A route to the other site that loses only large packets is silent | after a connection has stalled for 3 s, no frame of 9,000 bytes has passed in one direction for 5 s more, and a heartbeat of that size has had no progress for 3 s or no reply for 15 s. The route returns with the first such reply | the same |
| Requests wait for a handoff or a confirmation | up to 2 s after the verdict or the election, then 503 at once. The wait for a handoff ends earlier once the takeover is complete, or if the witness is silent too | `internal/records/shard/failover.go` |
| Detach from an empty, halted or unconfirmed peer group | after 1 s with requests waiting, else 5 s | the same |
| `Resync` | when the whole backlog has been sent; the shards of a node share one paced window | the same |
| Homes go back | when the returned site is attached and owes no files | the same |
