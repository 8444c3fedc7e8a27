# The precondition on a signed file, and the exit from `awaiting_seal`

## Problem

Two parallel signers could each sign the original PDF. Both steps were accepted, and the last PDF had one signature.
`expected_version` prevents that, but also fails after each view: ten signers needed 51 attempts in a trial integration.

The feature was first built in 423ab7f, [removed](removed-features.md) for release 0.2, and restored for 0.3.

## Design

A file of an action can name the hash that it `replaces`. The stored step keeps that hash. No stored format changes for requests without the member.

| Question | Choice | Rejected |
| --- | --- | --- |
| Identify the version | By hash | By name: signers rename their output, and names need not be unique. |
| A signer without the precondition | New content replaces earlier files of the same name. | Ignoring such steps: every step of an earlier release would then be invisible to the check. |
| Equal content twice | One entry, under all its names | A count: a view that attaches the document again would let two signers replace it. Only its last name, as in 423ab7f: an approver who attached it under another name hid a later signature from the check. |
| When the versions are computed | From the steps, only for a request with the member | In the envelope's state, as in 423ab7f: every step with a file then paid a SHA-256 of the name and a copy of the list on each replica, and 52 bytes per file. A compact history already keeps the steps with files, and a signature already decodes them for its file checks. |
| In the step's hash | No, like `expected_version` | Yes: it would change the record's schema for every verifier. |
| Fingerprint | A suffix, only if a file has the member | A new encoding, which would fail repeats of earlier requests. |
| Below cluster version 5 | 503 from the node that received it | 400, which says "not applied": a node that has not learned of the rise could give it for a repeat of an applied request. The shard needs no gate, because no earlier log entry has the member. |

The rejection is not marked permanent, because a later step can restore the version. After an interrupted attempt, the request therefore
gets 503 `outcome_unknown` once before its 409.

## What follows from being outside the hash

- A leader's [prediction](bugs/divergence-at-a-transfer.md) hashes the state from which it built a step. The last step's hash does not cover `replaces`, so the state keeps a separate hash of those values.
- Mirrors, merges and backups copy steps as protobuf, so the member survives them. An archived envelope is terminal, and is refused before the check.
- A backup's hash chain does not vouch for the member, so the check accepts a stored value of any length.
- `serafin sign ENVELOPE ADDRESS` sends `expected_version`, and treated each `version_conflict` as a sign of a newer version, for which it waited. A conflict of `replaces` has none. It now reads the record again, and stops if the version is unchanged.

## Time

`BenchmarkReplaces` in `test/timing`, on 32 vCPUs with 2 x 3 nodes and a 30 ms round trip, at 6abe421. Each figure is the median of three actions in ms, for three runs; the host withheld the most CPU time in the first.

| Action | Files in the envelope | HTTP | Go client | CLI |
| --- | --- | --- | --- | --- |
| `sign` | 1 | 41, 37, 37 | 36, 36, 37 | 65, 65, 62 |
| `sign` with `replaces` | 1 | 42, 37, 37 | 36, 36, 38 | 68, 65, 65 |
| `sign` | 498 | 49, 41, 40 | 43, 41, 41 | 76, 75, 70 |
| `sign` with `replaces` | 498 | 43, 44, 44 | 52, 47, 42 | 82, 77, 72 |
| `void` in `awaiting_seal` | 1 | 35, 35, 35 | 35, 35, 35 | 62, 62, 66 |
| `void` in `awaiting_seal` | 498 | 34, 35, 34 | 34, 35, 34 | 59, 68, 69 |

So computing the versions for each check costs about 3 ms at the limit of files, and nothing measurable for a usual envelope.

## A limit

The precondition prevents lost signatures, not repeated work. If n signers all sign at once, one wins each round, so they need up to n(n+1)/2 attempts.
A lock would need a lease, and would let a closed browser tab block the others. Real signers rarely overlap, and views no longer count.

## `void` in `awaiting_seal`

An envelope whose PDF could not be sealed stayed open for good, so it could not be purged either. A void now ends it, without a seal.

This changes the result of an existing command: a void that lost a race with the last signature is in old Raft logs, and must still be refused when they are replayed.
So the rule is a field of the `Limits` that a shard commits with its cluster version, which the prediction already covers. Below version 5 the refusal is
not permanent, because a delayed attempt could apply after the rise. The protocol models need no change, because they do not distinguish open statuses.
An expiry in `awaiting_seal` was rejected: it would discard a contract that everyone has signed in time.
