# Ids that the store recognizes without a record

## Problem

A site that is cut from its peer and the witness accepts envelopes. If all disks of a shard are then lost, unmounted or restored,
no running process knows of those envelopes, and they answered 404. The API promises that 404 is certain. The only evidence left is the id in the request.

## Options

| Option | Result |
| --- | --- |
| 503 for every unknown id after a seeding or a cold start | Rejected: a wiped site that was in sync would need an operator before any 404. |
| A longer id | Rejected: the key has a fixed length in every row, and the id's text is part of the hash chain. |
| A check value in the first 12 bytes | Rejected: a repeat finds its create by them, also across the upgrade. |
| **A 16-bit check value in place of half of the id epoch** | Chosen. No row changes. |

The check value is XXH3 over the cluster id, the tenant and the digest, plus an offset for the origin and a generation. It needs no secret: a forged id only
gives its own tenant a 503. A rotating key would also invalidate old ids.

Two errors share the 32 bits. A well-formed random id gets 503 instead of 404 with probability 2^-15, which is no wrong answer.
A new random epoch equals the forgotten one with probability 2^-16 per shard and loss, and a repeated create then reuses the lost id.
The merge makes a fork of that. A split of 20 to 12 bits was rejected, because the second error is the worse one.

At first the origin was hashed too. `TestBulkSendRepeatedAfterSiteDeathMakesOneEnvelopePerRow` reads 20,000 ids with the origin exchanged,
so it had a 46% chance to get `envelope_missing`, which looked like a lost envelope. With the offset no such id is valid.

Ids that were issued at cluster version 1 have no check value.

## When 404 returns

`declare-destroyed` and `site acknowledge-loss` raise the origin's generation, which invalidates all its earlier check values. Stored envelopes
need none. `site recover` does not, because the disks may still return. A flag "may lack envelopes" was considered instead: each cold start would
have to set it again, and acknowledged losses would go back to 503.

The acknowledgement reaches the peer as a log entry, so after all earlier creates. It may be lost with the disks, so the next generation is valid too.
Not covered: both sites lose a shard after two or more raises, or after a declaration.

A receipt, a list or an event shows only final creates, so no client has the id of a voided or withdrawn one. I first expected the simulation to
give `envelope_missing` only after a loss. Its workload predicts ids, so it also asks for voided and future ones. Its oracle judges that answer like a 404.

## The second restart

A group that restarts without a voter is `TRUST_PARTIAL`, and doubts unknown ids. Its disks are then marked as checked. At the next restart their
counters were `current`, which confirmed the group, although they say nothing about the time before the first restart.
`Recovery.awaits_missing_voter` now keeps the doubt until no voter is missing or `site recover` runs.
