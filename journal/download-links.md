# Download links

## Problem

A browser cannot add a bearer token to a navigation or a frame, so an application had to proxy every document. A link must work at both sites,
also while one is down, and must not outlive a revocation. The bytes and names come from users, and are served from the origin of the API.

## The key

Nodes hold only the public token keys. The one secret that all of them share is the private seal key.

| Option | Defect |
| --- | --- |
| A random id in a replicated row | A cross-site write per link, a shard read per download, and rows to expire. |
| A new kind of key in the key ring | Upgraded clusters would have no links until an operator ran a command. |
| Sign with the seal key | Anyone with a token could get the key's signature on chosen text, beside the seals that third parties verify. |
| An HMAC key derived from any seal key | Seal keys are never withdrawn, so one leak would forge links to all tenants' files for good. |
| Encrypt with AES-GCM, to hide the names | Random nonces limit a key to 2^32 links, a month at 1,500 per second. The file name is in the path anyway. |
| **HS256 with HKDF of the current seal key** | A rotation of the seal key ends all links. |

Tokens are accepted only with EdDSA or ES256, and links only with HS256, so neither passes for the other. A link has the id, the key id and the issue time of
its token, and each download checks them against the same revocations. It also expires with that token.

## The clock

I first meant to use the check for tokens. In the last hour before a deadline it waits for a new comparison of the cluster's clocks, in case the machine was
suspended. Nearly every link is in its last hour, so each download would have cost a round trip, and up to 3 s after a cut. Links use the agreed time as it is.
A machine that resumes with stopped clocks can thus accept an expired link until its next comparison, which runs every second.

## Names and types

The type comes from a list of passive ones; all else is `application/octet-stream` and an attachment. It is no error, because applications pass on whatever
type a user's browser stated. `mime.FormatMediaType` omits the ASCII name, and leaves `%41` in a plain `filename`, so the header always has both forms of RFC 6266.
The name also ends the path, where `curl -O` and the title of a PDF viewer take it from.

A bad link first got 403, as at S3. It now gets 401 like any other bad credential, so the test that every documented route needs one has no exception.

I expected `Content-Security-Policy: sandbox` to block the PDF viewer. Chromium 156 displayed the PDF as a page and in a frame of another origin. It also saved
`Mietvertrag _Müller_ 100%41.pdf` under that name, fetched a range from another origin, and ran no script of an HTML file that was linked as HTML, text or PDF.
No other browser was tried.

## Time

`go test ./test/timing -bench Link -benchtime 3x` at `e689b357`, on an AMD EPYC with 32 cores. Each cell has the medians of three runs, in ms.

| | 1 KB | 256 MiB |
| --- | --- | --- |
| Get a link, HTTP | 0.54, 0.46, 0.30 | 0.77, 0.82, 0.92 |
| Get a link, Go client | 0.96, 0.72, 1.43 | 0.78, 0.85, 0.80 |
| `serafin link` | 57, 57, 58 | 90, 91, 103 |
| Download through the link | 0.48, 0.50, 0.72 | 141, 158, 151 |
| Download with a token | 0.43, 0.42, 0.41 | 145, 140, 137 |

The slowest download of 256 MiB through a link took 844 ms; the link's row runs first after the upload. The command reads the envelope first, which costs a round trip while it is open.
With 500 files it took 118, 126 and 133 ms.
