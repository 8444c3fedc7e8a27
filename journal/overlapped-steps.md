# A step beside its file's copies

## Questions for separate machines

On [2 x 10 machines](version-5-on-separate-machines.md) an action with a 400 KB file had a p99 of 168 to 233 ms, and the relay 126 to 151. One machine cannot say why, because a transfer costs no time there.

1. Which wait sets the p99: the local copies, the third holder, the two commits, or the file's crossing?
2. What do unsafe prototypes gain that remove each of them? That bounds the designs of [serial-path.md](serial-path.md#what-remains).
3. Where does a late file wait: in the sender's pacing, in a queue, or on a stalled machine?

## Traces of `b24ec168`

2 x 10 machines, `random` at 750 actions/s with routing clients, 12 s. Cells are p50 / p99 in ms.

| From the file's last byte to | |
| --- | --- |
| The first acknowledgment of another node | 9 / 36 |
| The second, for which the [third holder](third-holder.md) waited | 17 / 90 |
| The confirmation of the node's own partner | 44 / 90 |
| That of a [spare partner](cold-connections.md) | 51 / 222 |

A pack write took 2 to 3 ms on most machines, and 22 / 94 on one that lost two of its four vCPUs to other tenants.

## Bounds

Runs differ by more than the designs do, so a byte of each file's hash selected its design within one run. Cells are p50 / p90 / p99 in the server, in ms, of over 1,000 actions each.
Run 1 was the first on new machines. Run 2 had no warm-up of connections. Run 3 includes its warm-up period.

| Design | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| **The third holder must have synced (kept)** | 63 / 95 / 206 | 49 / 71 / 119 | 50 / 76 / 124 |
| It must have queued its write | 59 / 92 / 235 | 48 / 63 / 116 | 49 / 70 / 131 |
| Unsafe: the step leaves with the last byte | 56 / 80 / 194 | 46 / 63 / 122 | 47 / 64 / 122 |
| Unsafe: and there is no gate | 51 / 76 / 230 | 43 / 62 / 108 | 44 / 62 / 106 |

**Wrong guess: the local copies are the distance to the relay.** A step that leaves earlier waits at the gate instead. Steps that can be voided would gain 2 to 3 ms at the median, or 5 to 8 without the gate.
They would change finality, takeover and recovery, so they are not built.

A queued write as the [third holder](third-holder.md) gains 3 to 8 ms at p90 and nothing at p99. If that write fails and both other holders die, the gate waits for one of them. So it is not in the product.

## What sets the p99

| Alternating runs, p50 / p99 at the worse site or generator | |
| --- | --- |
| A prototype with queued writes and warm connections | 55 / 193, 54 / 142, 53 / 123, 54 / 137, 53 / 136, 59 / 178, 54 / 120 |
| Relay | 86 / 131, 83 / 116 |

**The target is missed.** One machine needed twice the CPU time of the others, and had the longest stage in about half of the slowest 1%. Views had a p99 of 91 to 152 ms.
Its pings took 3 to 13 ms against 2 to 4, so no examination found it slow. A verdict that compares the machines' idle time is the next design to measure.
These machines had almost no steal time, and `b24ec168` did not run on them. On others it had 93 / 189 and 70 / 130, beside 75 / 136 for the relay.
