# Choosing the JSON decoder

## Problem

Request text ends up in a hash chain, so a decoder must not repair it. Replacing invalid UTF-8 or keeping the last of two
duplicate members would seal something that the client did not send. A bulk send is also up to 64 MiB and 100,000 rows, and all
of it must be validated before the first row is created.

## Options

One body of 66,000,032 bytes: 100,000 rows, each with 4 parties and 3 metadata entries. Three runs each on a 32-core AMD EPYC VM
shared with other builds (load average 11), so the times are noisy. "Rejects" comes from feeding each decoder one bad input.

| Decoder | Time (ms) | Allocated | Rejects duplicates | invalid UTF-8 | lone surrogates |
| --- | --- | --- | --- | --- | --- |
| `encoding/json` into structs | 855, 1323, 1368 | 289 MB | no | no | no |
| segmentio/encoding into structs | 509, 530, 1536 | 628 MB | no | no | no |
| go-json-experiment (json v2) into structs | 525, 550, 589 | 132 MB | yes | yes | yes |
| bytedance/sonic into structs, strict options | 300, 332, 333 | 198 MB | no | no | yes |
| goccy/go-json into structs | 190, 284, 307 | 187 MB | no | no | no |
| go-faster/jx, tokens and string values only | 221, 242, 257 | 43 MB | no | no | no |
| go-json-experiment `jsontext`, the same | 249, 283, 337 | 43 MB | yes | yes | yes |

The last two rows build no structs, so they are lower bounds.

## Decision

`jsontext` with a small typed reader (`internal/api/decoder.go`). Only this library rejects all three defects, and its tokenizer is
close to the fastest one. Its README says that it is the mirror of what Go 1.27 ships in the standard library. Reading tokens also
lets the parser stop at the 101st party, name the field in each error, and fill the protobuf types directly.

A bulk send keeps its text and 16 bytes per row, and parses a row again on demand. Keeping parsed rows was rejected by
arithmetic, not by measurement: `{"id":"1"},` is 11 bytes of text and about 100 bytes as a `Party`.

## Result

`go test -bench . ./internal/api`, same machine, load average 43:

| Case | Three runs |
| --- | --- |
| Parse, validate and fingerprint the 66 MB body | 558, 570, 595 ms; 126 MB of short-lived allocations |
| Build one row's request from its text | 5.0, 5.3, 5.6 µs |
| Whole handler without the store or a socket: create | 9.7, 10.3, 10.8 µs |
| The same: action | 9.0, 9.8, 10.1 µs |
| The same: read of a record with 3 steps | 5.4, 6.2, 6.2 µs |
| The same: multipart create with a 400 KB file | 139, 146, 147 µs |

The guess was about 300 ms for the bulk body, from the tokenizer's row above. It took twice that, although at four times the machine
load; there is no figure from an idle machine. The profile is flat (`memmove` 10%, `PeekKind` 8%, string scan 6%, SHA-256 5%), so it
was left there.

A first multipart benchmark gave 357 to 427 µs (load average 68) with a file of one repeated letter. `mime/multipart` searches each
buffer backwards for a carriage return, which is the likely cause. The benchmark now uses random bytes, as compressed documents are.
