# Where a step is computed, and what is stored

## Problem

The home must append a step on top of tentative ones without waiting, three replicas must agree on its bytes, and a
takeover must be able to remove steps together with their idempotency keys.

## Options

These were compared on paper before any code existed; only the chosen ones were built.

**Who computes the step.**

1. The leader computes version, hash and seal against a speculative state, and Raft carries the finished step. One
   SHA-256 and one signature per step. It needs a second copy of every envelope with proposed steps, which must be
   discarded on each change of leader, void and transfer.
2. Raft carries the request, and every replica judges it and builds the step when it applies (chosen). It costs three
   hashes, and three Ed25519 signatures on one step in five. There is no speculative state, so pipelining on one
   envelope needs no code at all, and "every precondition is checked when its entry applies" is true by construction.
   The price is that `BuildStep` must stay deterministic across releases; golden tests freeze its bytes.

The leader calls the same `decideWrite` before it proposes, so rejections and repeats cost no log entry.

**What is stored.**

1. A mutable head row, a row per step and a row per idempotency key: three writes per step, and a void must restore the head.
2. Only steps, keyed by envelope and version (chosen). The state is a fold, cached in memory; the key lives in its step.
   One write per step, and a void is a delete. A cold envelope costs one range scan, of at most 2,000 rows.
3. The canonical JSON beside the protobuf, so that reads only concatenate. Rejected: it doubles the bytes on the link and
   on six disks to save about a microsecond per step on the API node.

## One evaluation function for every wait

A request can wait for a lease, files, a grant, a commit, a confirmation, a forward or an express copy. Instead of a
state per wait, `evaluateOperation` starts from the top each time, and the operation carries only facts that stay true
("my files are here"). After its own command applies, a write finds its step exactly as a client's repeat would. This
made three things free: a void restarts all operations; a forwarded action is answered from the mirror by the repeat
path; and a request without an `Idempotency-Key` gets a random request id and survives a change of leader.

One trap: after an attempt with an unknown outcome, a second attempt may be rejected ("not your turn") while the first
is still in flight and applies later. The 409 would then be a lie. Such an operation is marked ambiguous, and may only
return a rejection that no later step can lift; anything else becomes 503.

## A mistake found while writing the seeder

The first version committed the request id, then learned the peer's `closed`, then asked for the snapshot. A deposed
leader of a group that had meanwhile been seeded could learn the *new* `closed` and replace a live group. The order is
now: learn `closed`, commit, ask. The commit proves that the group was still empty after `closed` was read.
