# Waits in series

## Problem

On [separate machines](version-5-on-separate-machines.md) a round trip inside a site takes 3 to 15 ms, and an action's median was about twice the relay's.
The stages did not say why: a view's `confirmation` was 64 ms and a signature's 79, where the link and one commit explain about 45.

## Measure

`TestRequestsWaitForFewLocalHopsInSeries` runs 2 x 7 nodes in virtual time, with 30 ms between the sites and 6 ms each way inside them. Latency minus 30 ms, divided by 6,
is the number of *hops*: messages inside a site for which a request waits in series. It does not depend on the load of the machine. It has no bandwidth, so it shows
nothing of a file's transfer time. The relay needs 2 hops. The call to the leader and a commit at each site need 6.

| Upper quartile of hops | Home, before | Home, after | Away, before | Away, after |
| --- | --- | --- | --- | --- |
| View | 6 | 6 | 8 | 6 |
| Create, 100 KiB | 8 | 8 | | |
| Create, 4 KiB | 10 | 8 | | |
| Signature, also the one that seals, 100 KiB | 10 | 8 | 14 | 8 |
| The same, 4 KiB | 12 | 8 | 16 | 8 |
| Signature that names an uploaded file | 12 | 8 | 16 to 18 | 8 |
| The same, and seals | 12 to 14 | 10 | 16 to 18 | 10 |

## Changes

| Change | Hops saved | Messages |
| --- | --- | --- |
| A forwarded action leaves without a confirmation of leadership | 2 away, and up to 2 more behind an outstanding ReadIndex | One ReadIndex fewer: 4 messages at three replicas, up to 8 at five |
| The forwarding leader checks the earlier files while the request is at the home, and not after the mirror's commit | 2 away | None |
| The API node announces a signature to the envelope's origin when the first file's last byte has left. That leader starts its check at once. | 2 | 1 more per signature |
| Files under 16 KiB, and files named by hash, are announced to the peer's gate like larger ones | 2 | 1 more per such file |
| The pin of a file that is named by hash runs beside the search for its deletion | 2 | None |

Wrong guess: I expected head-of-line blocking at the gate, or a limit on proposals, to explain the view's 64 ms. The stage is a mean over both sites, and away from the home it
holds the ReadIndex and *both* commits. With 10 ms per local round trip and 10 ms of queueing on the link, that is 50 ms at the home and 70 away.

## Safety

**Forwarding.** The home may reject a forwarded request without a probe, because the caller's report shows that there is no unknown `Takeover`. That report must come from the true leader.
A replica whose leadership is confirmed at some moment, in the same term, was also the only leader earlier. So the confirmation may follow the report, provided that it precedes the answer.
A result of the home waits for a ReadIndex. A receipt from the mirror needs none if its command was proposed after the request arrived, as for a step at the home.
A leader that has lost its quorum and does not know yet now forwards actions, whose 503 is then ambiguous.

**Early checks.** The API node draws a random 64-bit id per HTTP request, after that has arrived, and sends it in the announcement and in the operation. So a check is used only by the request that it followed,
once, and only if the operation reaches the leader within 1 s. It counts by file: those of later steps get a second check. A failed early check counts for nothing. A lost or misdirected announcement costs the 2 hops.
At the forwarding site the check is now about one round trip of the link older when the receipt leaves, as it always was at the home.

## On separate machines

2 x 10 machines, `random` at 750/s, one run each, means of a signature in ms. The later build has many other changes, so this is not the gain of these alone.

| Build | `local_copies` | `commit` | `gate` | `confirmation` |
| --- | --- | --- | --- | --- |
| 66852cb | 36 | 18 | 16 | 79 |
| 69a5631c, requests to random nodes | 19 | 12 | 6 | 50 |
| 69a5631c, files sent to a replica | 34 | 12 | 3 | 50 |

The median of `gate` is now 0.2 ms: the file reaches the other site before its step. So `local_copies` is the largest wait that remains in series.

## What remains

Two unsafe prototypes, which were not kept, gave bounds. They ran the mix in virtual time on 2 x 7 nodes, with hops of 4 ms, 250 Mbit/s per node and 200 actions/s of 70 KB.
Cells are p50 / p99 in ms of about 300 creates and signatures at one site, so the p99 is noisy.

| Prototype | Hops, home / away | Latency |
| --- | --- | --- |
| None, three runs | 8 / 8 | 74.6 / 162, 74.7 / 150, 74.5 / 172 |
| The step leaves with the file's last byte, and the leader's lookup waits at the replicas. The latency is with forwarded steps only. | 8 / 7 | 74.4 / 146 |
| No gate; the API node waits for the other site's copy after the receipt | not counted | 74.7 / 203 |

At 100 Mbit/s, where files took 280 ms, the p99 of views was 393 ms with the gate and 79 without. So the gate blocks other steps only on a saturated network.

| Design, not built | Bound | What it needs |
| --- | --- | --- |
| Forward the request beside the local copies | 1 hop away from the home, plus the time by which the local copies are slower than the other site's | A failed local write no longer means "not applied", and a site that cannot store the file blocks its own gate. |
| Replicas acknowledge to the leader | 1 hop at the home. At the gate, 3 or 4 messages for 7, and no hop. | A receiver in each write's header, and a timeout for misdirected acknowledgments. |
| The home commits beside the local copies | 2 hops, and up to all of `local_copies`, until the crossing is the limit | Log entries whose file may be at neither site. A new leader, a `Detach` and the peer's gate must be able to void them. |
| The mirror commits beside its wait for the file | 2 hops, only when the file is late | *Staged* records, which are confirmed before they are ingested. A `Takeover` must first ingest them or prove their files absent. Leases, cleanup and the comparison after a cold start must count them. |
| Ship the entry beside the home's commit | 2 hops for every action | Staged records with the sender's Raft term, which a later term replaces. A `Takeover` adopts entries that the home may never have committed. |

The last three change the protocol's rules and need the model first. All five together would leave 4 hops, against the relay's 2.

These changes were counted in virtual time. They have no timing or CPU figure of their own.
