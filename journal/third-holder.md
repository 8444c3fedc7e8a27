# A third holder for a file in flight

## Problem

A step could commit while its file was on two nodes and had not crossed. If exactly those two died, the peer's gate blocked the shard until one
returned (FR1). The fault model allows that in a site of seven or more. [Five replicas](five-replicas.md#what-two-dead-machines-can-still-stop) has the reproduction.

## Which acknowledgments suffice

The node that receives an upload has its bytes in memory, and completes the third copy and the crossing unless it dies. So it is a holder whether or not it
stores the file, and its own acknowledgment adds no machine. Two acknowledgments of *other* nodes make three holders. A confirmation of the peer site suffices too, since the gate then needs no source.

| Option | Result |
| --- | --- |
| Pass the gate if no live node has the file | Rejected on paper. During a site's power cut, `two_site` steps would become unreadable. |
| Wait for all three replicas | Rejected on paper. Every action with a file would wait for the slowest of three disks, without a bound. |
| Write to a substitute whenever the receiving node is a replica | Rejected on paper. It costs a fourth copy and a handoff for 3 of N files. |
| **Wait for two other nodes or the peer site (chosen)** | No further message. Only an upload whose receiving node is a replica can wait longer: 3 of 7, or 3 of 40. The crossing bounds that wait. |

Smaller sites keep the old rule, because two dead nodes stop their shards anyway. During an outage there is no gate, and no wait.

## The same hole by reference

A request can name a file by its hash while the file's upload is still in flight. Its pin then found the same two copies. So the receiving node
delays its answers to pins of that file until the upload has its third holder. The pin meanwhile asks the rest of the list.

## Test

`TestNoShardWaitsForAFileOfTwoDeadMachines` covers both cases in virtual time. Each fails without its rule, with creates that are never confirmed. With the rules, all creates at other nodes
are `two_site`, and the longest wait was 167 to 389 ms in 60 runs.

## Limits

- The rule counts nodes. Two hosts with several nodes each can still be the only holders.
- An upload that fails can leave two copies and no crossing. Until repair has made the third, a request that names that file by its hash has the old risk.
