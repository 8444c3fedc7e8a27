# Wrong and stopped clocks

## Problem

Each leader stamped steps and judged expiry by its own wall clock, and timed leases by its monotonic clock alone. `test/recovery/clocks_test.go`
builds the program with an overlay of package `time` that adds offsets from a mapped file. With `05315de`, one node a year ahead expired
envelopes for good. After a pause of site a with its monotonic clock stopped, 24 of 24 reads returned the version before the seal.

## The time of day

| Option | Verdict |
| --- | --- |
| The wall clock at start, plus the monotonic clock | Follows a clock that was wrong at start, and never a correction. |
| Followers check each command's time | A replica cannot refuse a committed command. |
| Bound the advance between two commands | An idle shard has no earlier command. |
| Clocks on the liveness heartbeats | A node has one partner per site, so too few clocks remain when the peer site is down. |
| **The median of three nodes per site and the witness, read every 5 s** | Six small calls per node. It also outvotes one site's time server. |

A reply bounds the other clock within its round trip. The node takes the most precise clock inside the median's bounds, usually its own, so the link's
delay adds no error. The previous result breaks a tie. Two clocks that differ, with no previous result at either node, give no time: writes answer 503.

A forward step of the wall clock is either a fault or the end of a suspension. Steps wait for one round in that case, at most 0.4 s. A wall clock that is
already known to be wrong delays nothing, or one that runs fast would block its node for good.

Tokens expire by the same time, since a node that was ahead answered 401 to valid ones. The failure detector's ticks followed the wall clock, and now
follow the monotonic one. Two suspects needed no change: `expires_at` is never compared with the clock at a create, and the grace period of files
uses the pack store's own monotonic clock. Certificates are still checked by the wall clock, which costs only that node's new connections.

## Leases

The holder of either lease now takes the longest time that the monotonic clock, `CLOCK_BOOTTIME` or the wall clock shows. The issuer keeps the
monotonic clock, whose stop only makes it wait longer. Reading all three took 0.52 µs on a busy machine; Go has no vDSO call for `CLOCK_BOOTTIME`.

A hypervisor can stop all three. If it does so for a whole site, no node there can tell, so no design without a round trip across the link is
safe. A signal handler for `SIGCONT` was rejected: it would pass the emulation and do nothing for a virtual machine. Reads have since
[stopped using timed leases](bugs/all-clocks-stopped.md).

## The wait of an action with `expires_at`

Such an action [waits for a comparison](bugs/time-after-suspension.md) that starts after its arrival. Rounds ran one at a time, so the comparison took one or two round trips, and the leader polled it every 50 ms.
Now rounds start 4 ms apart and finish in that order, their end wakes the leader, and a signature's comparison starts with its [announcement](serial-path.md), before its files arrive.

Mean added latency of 24 overlapping signatures, in virtual time with a round trip of 30 ms (`TestClockComparisonTakesOneRoundTrip`):

| Delay inside a site | Before, home / away | After |
| --- | --- | --- |
| None | 76 / 76 ms | 30 / 29 ms |
| 6 ms each way | 76 / 75 ms | 18 / 11 ms |

What remains is the round trip to the nearest process outside the site, less the time of the body and the local copies. That is the floor of this protocol: a site that was paused with all its clocks
has no evidence until a reply from outside arrives, the time is hashed into the step, and only a takeover can void a committed step. A token with under 1 h left likewise waits for one round trip instead of up to two.

| Rejected on paper | Reason |
| --- | --- |
| Append at once, and let the peer check the time | Without the witness the peer cannot void the step. If the peer dies, a grant makes the step final. |
| A forwarded action carries the peer's time | It helps only away from the home. A call that waits in a socket during the pause has an old time too, so the home would accept it after `expires_at`. |
| No comparison for a distant `expires_at` | That was the bug. |

**Safety.** A step's time is still at most the tolerance before the arrival of its request. A pause between the comparison and the commit could always make the commit later than that time.
That window now includes the rest of the upload, up to the 1 s for which an announcement lasts. The request's JSON, with the hashes of its files, precedes the comparison.

**Cost.** A node starts up to 250 rounds of six calls per second instead of 33, and at most one per action.

**The overlap with the upload is removed;** `51fe0f78` has it. A [review](review-of-the-read-paths.md) found that stopped clocks also measure the 1 s of an announcement. An upload that spanned a
pause of the whole site could thus be accepted long after `expires_at`, which `04f48ff` refuses. The comparison again starts when the leader gets the action, so it adds one round trip at any local delay.
The test now allows the round trip plus one local hop, because its two means differed by up to 32.4 ms with hops of 6 ms.

**The overlap with the local copies is restored.** An announcement starts the comparison only if the request has one file part, or none, and its last byte has arrived. No client can then finish a request after the comparison began.
A request that had arrived whole before a pause can still get the time of its arrival. With hops of 6 ms, `expires_at` adds 18 ms at the home and 11 to 15 away; without them, 30.
The test's bound is again the round trip plus 2 ms. It had no lower bound, so it also passed without any comparison; it has one now.

## Comparisons in release 0.3

Reads depend on no clock, so they stay current if a hypervisor pauses machines with all their clocks. Nodes compare their clocks every second, and add a pause that two other processes have measured.
An action on a `sent` envelope with `expires_at`, and a request whose token expires within 1 h, first wait for such a comparison: one round trip to the nearest process outside the site. That takes up to 0.8 s if neither the witness nor most other clocks answer, and up to 3 s when a node has just been cut off. Set the clocks after a pause, because [limits](../docs/guarantees.md#known-limits) remain.
Each read is confirmed by a second replica of its site.
A list, and a read or rejection of an open envelope, also take one round trip between the sites.
