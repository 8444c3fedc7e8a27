# Packet loss between the sites

These socket options are [removed](removed-features.md). The last commit with that code is 423ab7f.

**Problem.** Most connections across the link are idle between messages. No later packet reveals the loss of a message's last one, so TCP
repeats it after the round trip plus 200 ms. A lost packet of a file also delays every file behind it, and through the gate their shards.

**Options.** A filler frame after each message would double the small packets across the link. A duplicate on a second connection needs every
handler to be idempotent. Since Linux 6.15 a socket can lower the 200 ms itself, at no cost on a healthy link, so only that was built: 20 ms, with
acknowledgements delayed by at most 8 ms. It is skipped where TCP restarts slow start after an idle timeout, which would then happen four times sooner.

2 x 10 machines, MTU 60,000, BBR, 750 actions/s of 400 KB, 1% loss, on 6007cff with the switches of 6de3aa7. Two runs each, in ms.

| Variant | Action with a file, p50 / p99 | View, p99 |
| --- | --- | --- |
| No loss | 74 / 140, 71 / 128 | 81, 81 |
| `05315de`, one run | 109 / 2,023 | 1,635 |
| Streaming, default socket options | 91 / 380, 87 / 398 | 313, 289 |
| The shorter timeout | 95 / 381, 89 / 369 | 208, 177 |
| And each file on the least busy of three connections | 97 / 250, 95 / 226 | 160, 137 |

**Choice.** Both. Three connections [cost 4 ms or more](streaming-writes.md) on a healthy link, so a node spreads its files only for 10 s after `TCP_INFO` has
shown a retransmission to its partner. The last row spread them always; the detector came later.

The goal of 1.5 times the healthy p99 is **missed**, at 1.7 to 1.9. The gate's p99 is still 120 ms. A hedged write starts only after three times
the median, which is too late for that. Repeating single segments on another connection after one round trip is the next thing to try.

Wrong guess: I expected the timeout to fix files too. It helped only the records.
