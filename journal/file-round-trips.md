# Lookups beside a file's bytes

## Problem

On [separate machines](version-5-on-separate-machines.md), a download spent 18 ms before its first byte, and a `PUT` spent 62 ms on its local copies against 36 for a multipart request.
Each made a lookup inside the site, in series with its bytes.

| Request | Lookup | Now |
| --- | --- | --- |
| Download at a node without the file | Whether cleanup has deleted the file | It runs beside the read: one round trip instead of two. No byte goes out, and nothing is fetched from the other site, before it has succeeded. |
| Download at a replica | The same | A local copy of an upload inside the grace period is proof by the existing rule, so no message is sent. |
| `PUT` and `POST` | Whether the answer is 200 or 201 | It starts before the body instead of behind its copies, and still ends before the commit. After a body of over 1 s it is repeated. |

## Result

`TestDownloadsTakeAtMostOneRoundTripInsideTheSite` counts the round trips. On 2 x 10 machines with random nodes, a download's `file_read` fell to 7 ms, and
a `PUT` took 23 ms for its local copies against 20 for a multipart request. Other changes shortened all stages in between, so only the second comparison shows this change alone.

The cost is that a download of an unknown file also searches its group for the bytes: one read and five lookups.

## Not built

- Passing a file on to the client while it still arrives from the replica. The replica must hash all of it first, and a reply is one frame. The gain is at most one transfer, and none for a [routing client](file-routing.md).
- Looking up only the nodes that a `PUT` does not write to, during the commit. A substitute could then find the request's own copy, and a new file would get 200.
