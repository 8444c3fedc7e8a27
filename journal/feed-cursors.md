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

A cursor without times stays valid, and gets them with its next page. A restored log whose clock was set back has earlier times, so the row at
the position must now [match the cursor](bugs/cursor-survives-restore-with-earlier-clock.md).

## A lapsed lease

With 16 copies of its test at once, a lost cursor got an empty page at site b in 7 of 48 runs. The rule for the peer's log needs a lease, and one read
without a lease during the 735 ms of doubt ended the request. An attached shard now refuses such a read until it has a lease or a newer report.
With `disable_peer_lease` that cursor gets 503 at the site that only mirrors the log.

## Cursors longer than a request line (Z20)

With 1,024 shards a new cluster's cursor has 8,211 characters, and nginx refuses request lines over 8 KiB by default.

| Option | Result |
| --- | --- |
| Compress the cursor | Not built. Positions and times of a used cluster are nearly incompressible, so it would only move the limit. |
| Send it in a header | Not built. Proxies apply the same limit to a header line. |
| Store it on the server | Not built. A cursor must be valid at both sites, so each page would need a replicated write. |
| **`POST /v1/events` with the same parameters as a form** | Chosen. One parser serves both methods. The Go client and the CLI use it for a query of over 7,000 characters. |
