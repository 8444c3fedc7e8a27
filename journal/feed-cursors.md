# Feed cursors after a restore

## The problem

A cursor is a position in each log. After a restore of both sites it lay beyond the log, and the feed returned no events and no error. Once the log had
grown past it, the events in between were skipped.

## Options

| Option | Result |
| --- | --- |
| Refuse a position beyond the site's own log | Kept. It misses a log that has grown again, and the other site's log. A deposed leader must not decide it. |
| Refuse a position beyond the mirror | Wrong: a cursor from the other site is ahead of the mirror in every cut. |
| Refuse a position beyond the peer's reported log, under a lease | Kept, with a second read after one lease duration, since `now` can name a step that is still in flight. |
| A hash of the event at each position | A voided or lost event would refuse a cursor that skips nothing. |
| One time for the whole cursor | Written first. Other shards' events raise it while the mirror is behind, which hides the reuse. |
| A time for each position | Kept. The last row at or before the position must not be later. It costs 1 to 4 bytes per position. |

A cursor without times stays valid, and gets them with its next page. A restored log whose new steps are no later than the lost ones, which needs a clock that
was set back, is found only while it is shorter than the cursor.

## A lapsed lease

With 16 copies of its test at once, a lost cursor got an empty page at site b in 7 of 48 runs. The rule for the peer's log needs a lease, and one read
without a lease during the 735 ms of doubt ended the request. An attached shard now refuses such a read until it has a lease or a newer report.
With `disable_peer_lease` that cursor gets 503 at the site that only mirrors the log.
