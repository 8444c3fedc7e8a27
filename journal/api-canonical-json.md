# Step hashes and seals

## Problem

Three replicas per site build each step, and every read renders all steps again. Clients recompute the hashes with their own
RFC 8785 code, possibly years later, so the bytes must be right for any text and must never change.

## Decision

A step has a fixed set of members, so `internal/envelope/canonical.go` appends them in canonical order, and one function serves both
the hash and the record. Metadata is sorted once, at parse time. Marshaling and then canonicalizing with a library was not timed; it is
the reference in the property test instead. The golden records were also checked once with a canonicalizer written in Node.js: all 10
hashes agreed.

UTF-8 byte order is not the UTF-16 order that RFC 8785 requires: U+1F600 sorts before U+FB33. The golden file has that pair.

## Measurements

32-core AMD EPYC VM shared with other builds (load average 87), three runs each.

| Case | Time (µs) | Allocations |
| --- | --- | --- |
| `BuildStep`, sign | 1.0, 1.2, 1.3 | 1 |
| `BuildStep`, create | 1.4, 1.5, 1.7 | 3 |
| `AppendRecordJSON`, 5 steps | 2.2, 2.2, 2.7 | 4 |
| Seal through a reused go-jose signer | 37.6, 39.3, 46.0 | 48 |
| Seal with a precomputed header and `ed25519.Sign` | 26.6, 31.9, 32.2 | 2 |

The direct seal saves about 8 µs and fixes the header's bytes, which a library upgrade could otherwise change between two replicas.
Tests verify seals with go-jose.

## Readings of the contract

- `expected_version` was first a plain integer with 0 for "absent". A client that sends 0 would then have signed unconditionally,
  so the field is optional.
- A terminal envelope has no `pending` party, because none can act.
- On a terminal envelope a wrong `expected_version` is `version_conflict`, so the loser of a race gets the same code whether or not
  the winner completed the envelope.
- Fingerprints use their own length-prefixed encoding, because protobuf does not promise stable output.
