# The precondition on a signed file

This feature is [removed](removed-features.md). The last commit with that code is 423ab7f.

## Problem

Two parallel signers could each sign the original PDF. Both steps were accepted, and the last PDF had one signature.
`expected_version` prevents that, but also fails after each view.

## Design

A file of an action can name the hash that it `replaces`. The envelope's state, a fold of its steps, keeps each distinct
hash, a digest of its name and the step that replaced it: 52 bytes per file, in memory only. No stored format changes for
requests without the member.

| Question | Choice | Rejected |
| --- | --- | --- |
| Identify the version | By hash | By name: signers rename their output, and names need not be unique. |
| A signer without the precondition | New content replaces earlier files of the same name. | Ignoring such steps: every step of the earlier release would then be invisible to the check. |
| Equal content twice | One entry | A count: a view that attaches the document again would let two signers replace it. |
| In the step's hash | No, like `expected_version` | Yes: it would change the record's schema for every verifier. |
| Fingerprint | A suffix, only if a file has the member | A new encoding, which would fail repeats of earlier requests. |
| Below cluster version 2 | 503 `upgrade_pending` | 400, which says "not applied": a node that has not learned of the rise could give it for a repeat of an applied request. |

The rejection is not marked permanent, because a later step can restore the version.
