# Why a read at the home can wait for half a round trip

## Problem

With a 30 ms round trip, record reads have a p99 of 16 ms. A client acts at site b on an envelope that is homed at a, gets its
receipt when b has mirrored the step, and reads at a. The confirmation needs another 15 ms to reach a, and the read waits for it.

## No change to the read alone can remove the wait

When the read arrives, a has the same state and has received the same messages in two executions.

1. The shipment arrived, and b has answered its client. The read must show the step.
2. The shipment was lost and the link stays down. Site b takes over and skips the step. The read must never have shown it.

So a can neither show the step nor omit it until another message arrives. A lease from b does not help: it delays the takeover
of execution 2, but does not deliver the step.

## Options

None was built.

| Option | Why not |
| --- | --- |
| Site b answers only after a has the confirmation | Every forwarded action takes a second round trip, to save 1% of reads half of one. |
| Trust `min_version` | It is a claim of the client. One that guesses the next version would see a step that is later voided. |
| A receipt signed by b, sent with the read | Safe, but it needs a new member in the API, and helps only clients that send it. A client that holds the receipt can simply read at the site that issued it. |
| Omit steps that are younger than the least one-way delay | Linearizability would depend on a lower bound for the delay. The steps in question are older anyway. |
| Site b commits the exact step before it forwards it, and adopts it on a takeover | The step would be final at a on arrival. This is a new finality rule that needs its own model, and adds a Raft commit to each forwarded action. Steps that start at a would still wait. |

A read at the site that answered the action never waits for that action.
