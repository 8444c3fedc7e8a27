# The CPU cost of a step in the shard

## Problem

Six replicas apply every step, and the whole system may spend 0.5 ms on an action. In a profile of one node at 12,000
actions/s, applying took 11% of the CPU. The largest part was not computation: 4.2% went to `Get`. A create looked its key up
under both origins on three replicas and once more on the three mirrors, and each miss cost about 35 µs in skiplists and filter
blocks. In a bulk send these lookups took 22% of all CPU.

## What each change gained

`go test ./internal/shard -bench Pair -benchtime 50000x -cpu 1` runs one shard at both sites, with six replicas, the encoding of
calls and garbage collection, and without Pebble, Raft or sockets. The figures are sums over all six. Each row adds one
change. The binaries ran side by side, three times, on a shared machine with a load average near 88.

| Change | Action, µs | Allocations | Reads | Bulk row, µs | Allocations | Reads |
| --- | --- | --- | --- | --- | --- | --- |
| Start | 113, 98, 105 | 292 | 2.8 | 66, 61, 65 | 221 | 9 |
| A filter of stored envelopes; the leader keeps unconfirmed hashes | 105, 97, 107 | 291 | 0 | 58, 63, 65 | 212 | 0 |
| Decode without copying | 92, 85, 92 | 215 | 0 | 47, 42, 42 | 139 | 0 |
| Reuse buffers; no outcome on followers; no allocation in an idle flush | 74, 72, 74 | 139 | 0 | 41, 41, 40 | 105 | 0 |
| Only the leader signs the seal | 61, 61, 61 | 139 | 0 | 42, 40, 41 | 105 | 0 |
| A separate small cache for new bulk rows | 61, 56, 59 | 139 | 0 | 33, 28, 38 | 105 | 0 |

Decoding calls between nodes without copying then took the allocations to 131 and 95. Its time was lost in the noise.

A read is nearly free in this benchmark, so the first change shows only in the count. In a real bulk send, `Apply` fell from 37% of
the CPU to 15% with the first four changes. The total fell only from 19.4 to 17.1 s, because inserting into the memtable rose
from 20% to 33%. My guess is that the lookups had loaded the skiplist nodes that the inserts then used.

Log rows and list rows are now written with `Batch.Insert`, and the confirmed position joins every command. A log row is
therefore deleted about one round trip after it was written, and storage can omit both writes: 6 of the 36 per action.

## Avoiding the lookups

| Option | Lookups per create | Why |
| --- | --- | --- |
| The leader's verdict in the command (not built) | 3 | The leader must also track the creates of commands in flight, at both ends. Its lookups stay on the critical path. |
| No check at the mirror (not built) | 6 | A divergence would overwrite an envelope instead of halting the shard. |
| A Bloom filter in each replica (chosen) | About 0 | No change to commands: a filter without false negatives cannot change a decision. |

The filter is not stored. After a start, a replica loads it in key order, 128 KiB of steps for every 16 lookups that it could not
answer. A tenant that creates nothing causes no loading by itself, and no command waits for a long scan. The size is fixed at half the
cache, 2.7 MB for each of 12 replicas. By calculation, false positives are under 1% at a million envelopes per shard and about half
at ten million, where the cost approaches the old one.

## The seal

shard-state-machine.md rejected a leader that builds steps, because it needs speculative state. A hint needs none. The leader
signs the step that follows from its applied state and sends the seal with that step's hash. If another step of the envelope
applies first, the hash differs and each replica signs as before.

## Considered and left

- **One feed row or log row per command.** At 30,000 actions/s on 12 shards a command holds only a few steps, and the keys are
  already consecutive, which is the cheap case for the memtable.
- **One file reference per bulk send**, alive while the send's list has rows. It saves one of three random inserts per row. But
  an envelope leaves the lists while its purge can still be voided, and an error here deletes a file.
- **Dropping the home's reply to a forwarded action.** It is 0.8 of the 3.6 messages per action when all actions are forwarded. The
  forwarder has usually answered from its mirror by then, but every call of the transport needs a reply.
- **Evicting terminal envelopes on followers.** With a proportional GC target, a smaller heap is only collected more often.
