# Session reads, and records in receipts

## Problem

A default read of an open envelope takes a round trip between the sites since [leases lost their clocks](bugs/all-clocks-stopped.md). An application that shows
an envelope after each action thus waited for two round trips.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| Who answers a session read? | The shard's leader, after a follower has confirmed it | Any replica, which would save one or two round trips in the site. Its steps are final too, but it can return an envelope after the 204 of its purge, or one branch of a known fork |
| Which version? | The longest final prefix, and at least `min_version` | The last step, as in a default read: each read of a busy envelope would wait for the link |
| The site lacks `min_version` | A default read, which reaches the home during a catch-up, and then a wait of 2 s | A wait alone, which fails for the whole catch-up |
| Where does a receipt's record come from? | The leader adds it to its result, up to 256 KiB. Otherwise the API node makes a session read | Always that read: two more round trips in the site. The home's reply to a forwarded action: every record would cross the link, although the mirror usually answers first |
| Files of that record | One check of the local copies, for at most 1 s, and no fetch | |
| Older programs | Both are optional fields of an operation. A leader that ignores them makes a default read | A test of the cluster version |

## Safety

A session read shows only steps that `crosssite.State.IsFinal` accepts, as the feed does, which needs no lease either. Whether a step is final does not depend on the peer's later entries.
A default read that follows it is not older: the other site either ordered that step or must obtain a lease from this one. A forwarded read drops the session version, because default reads share its result.

The history checker treats the record in a receipt as a session read. It exempts both only from the comparison with earlier answers' versions. They still raise the floor for later default reads, and may not follow a purge.

## Measurements

One run of `scripts/measure-reads` on an idle 32-core VM, 2 x 3 nodes, a round trip of 30 ms and a document of 400 KB; p50/p99 in ms. The CLI's times include the start of its process.

| | HTTP, 5 steps | HTTP, 1,500 steps | CLI, 5 steps | CLI, 1,500 steps |
| --- | --- | --- | --- | --- |
| Default read | 31.5/32.0 | 33.7/36.3 | 49/52 | 67/73 |
| Session read | 0.6/1.2 | 2.3/7.9 | 17/19 | 36/39 |
| View | 32.4/32.9 | 33.1/33.7 | 52/54 | 54/56 |
| View with its record | 33.1/34.0 | 34.9/37.5 | 52/56 | 71/78 |

Through the Go client, in one run each of `serafin bench` at 200 actions/s for 4 s, `--session-reads --records` took reads from 31.7/37.5 to 1.4/16.1 ms, and creates and signatures from 35.0/37.9 to 35.4/38.5.
Those reads start at a receipt. If the other site gave it, the home's confirmation is still up to half a round trip away, which fits that p99.

## Answers in release 0.3

A default read of an open envelope asks the other site, so that it is no older than any client's answer. Two requests avoid that round trip.

| Request | Answer |
| --- | --- |
| A create or an action with `Prefer: return=representation` | The receipt also has `record`, as of its version or later, and the header `Preference-Applied`. So does that of a repeat. |
| `GET /v1/envelopes/ID?consistency=session&min_version=N` | This site's final steps, at version `N` or later. It may lack a later step that another client has seen. |

A receipt never waits for a file of its record to be fetched. It has no `record` if the site lacks such a file, cannot check it within 1 s, or has no memory for a large record. Then read the envelope.

| Case of a session read | Answer |
| --- | --- |
| No `min_version`, or another value of `consistency` | 400 |
| Version `N` or a purge awaits the other site's confirmation | It waits for that. Tentative steps after `N` are left out. |
| The site lacks version `N` | It becomes a default read, which waits up to 2 s for `N` before a 503 `version_unavailable`. |
| The envelope is unknown or purged, or the site lacks a file | As for a default read |
| The envelope is forked or doubted, or its shard is unconfirmed, held or being seeded | 503 |
| The other site is unreachable | 200 if version `N` is final here, even where a default read gets 503 |

During an upgrade, a node of release 0.2 answers with a default read, and may omit `record`.
