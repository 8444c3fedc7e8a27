# The cluster version

## Problem

The rules for recovery add command parts, log entries and messages that `05315de` would ignore or misread, and a rolling upgrade from it
must work. That program has no version negotiation: protobuf drops what it does not know, so it would compute another state in silence.

## Options

These were decided by reasoning, not by measurement.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where the version lives | The site map: there are two, the witness has none, and a map can be rebuilt from an older copy. | A checksummed file in each process's configuration directory and data directory. The highest value wins. |
| How it spreads | Gossip by calls: a message under the new rules could overtake it, and a wiped node would run the old rules for a moment. | A frame on every connection, queued before the version becomes active. A receiver is never behind a message's sender. |
| A node that is downgraded during the rise | Two phases, in which all members first promise not to go back. | One phase. Such a node cannot read past the frame, so it is only unavailable. |
| Negotiation | The active version as the ALPN name. Each rise would close all connections, which looks like an outage. | ALPN selects the highest version that both programs support. The dialer lists `serafin/1` first, because gateways classify by the first name. |
| Members that are down, or of a destroyed site | Ignoring them after a timeout. They would be barred when they return, perhaps with the last copy of something. | They hold the version until they run again or are decommissioned. The status names one. |
| An incomplete upgrade in the status | A finding. A script that waits for "Healthy" between restarts would wait forever. | A line of text, and `upgrade_awaits`. |

A shard's leader puts a new version into its next command, or proposes an empty one. A report carries the sender's version, and a group that
has not committed it refuses the call. So a mirror never ingests an entry under older rules than those that wrote it.

`05315de` stops on any unknown field of `members.json`, which it reads from both directories. The field
`requires_a_program_with_cluster_version` therefore bars it, also on an empty disk, and its error quotes that name. With a read-only
configuration and an empty disk it starts, but every handshake is refused, and the status shows `outdated_program`.

A flipped bit in either file could have raised the version or a roster in the whole cluster, or kept a node from starting. Both now have a
checksum, and an invalid file is ignored.

## Results

`test/recovery/upgrade_test.go` builds `05315de` from the history, and lets it write the configuration and the data. Two orders of a rolling
upgrade, each with the loss and return of both sites while programs were mixed, recorded 6,428 and 5,959 requests. The checker's only
findings were 4 and 3 keys that made two envelopes, all before the rise. That is the old rule, so the test excuses this one check.
A build with `Current` raised by one shows that the next version needs no further mechanism.

The test's first version ran `safe-to-stop` with the operator directory of `init`, which still had the placeholder addresses.
