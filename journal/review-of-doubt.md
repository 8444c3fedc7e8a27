# Review of the doubted envelopes

A model that wrote none of the code reviewed [the narrower doubt](power-cuts.md) and the changes to the recovery model and its tests.
Most tests restore a lone site from machine snapshots that lack acknowledged steps (`test/virtual/restored_machines_test.go`).

## Bugs

| Id | Wrong answer, without an operator | Fix |
| --- | --- | --- |
| RD2 | Both sites then lost two disks each. The rebuilt shard had no doubt, and expired an envelope that had been voided. | It inherits the doubt of its quarantined replicas, for all restored envelopes. |
| RD3 | A stale read, in the model only. The snapshot was of an unconfirmed run, whose `Detach` the peer granted later. The bound assumed that such a `Detach` never had a grant. | A `Detach` of an earlier run counts as granted once the peer has mirrored it. |
| RD4 | The file of a forgotten step answered 404. The former rule gave 503. | A shard with a doubt proves no file absent. |
| RD5 | A strict repeat of a forgotten create made a second envelope. | It waits whenever an unknown id would. |
| RD6 | A drained site with a grant had no range, and so no doubt. Its list was complete without a forgotten envelope. | The witness's grant always leaves a doubt. |

RD3 was found by reading: 20,000 random walks from its first five actions missed it. Invariant 10 cannot see the others, since it ends at a loss report and omits unknown envelopes.

Reads, actions, purges, expiry, lists and the feed stayed correct after a takeover by either site, a rebuild of either, a drain, further power losses,
a second restore, a restore of the peer, and the loss of the witness's disk. A feed cursor behind forgotten events skipped no new event.
File cleanup and mixed versions were only read: cleanup waits during a doubt, and no doubt arises before cluster version 5.

## What remained

Both points led to [later rules](forgotten-creates.md).

- **RD1.** A repeat without `strict` looks like a new create, so it makes a new envelope in place of the lost one. The former rule refused it at the restored site, but accepted it at the other.
  A refusal would stop all creates with a key after every such power loss.
- By reading, a shard with no doubted birth and only the peer's grant gets no doubt. Its forgotten ids answer 503, but lists omit them and no loss is reported.

## Changes to the model and the tests

| Change | Judgment |
| --- | --- |
| `missed-takeover-keeps-epoch` is deleted | The model keeps the rule, but no mutation now shows that it is needed. |
| Invariant 9 ignores a create of which no copy is left | Acceptable: the other invariants count steps in the same way. |
| Invariants 1 and 2 end when `site recover` ends a doubt on restored machines | As strict. The same command on the same disks ended them before, and the loss is reported. |
| Invariant 10 ends at a restored site's doubtful takeover | Hides no new fault: without the exclusion, 100,000 walks with seed 2 find one and the same trace under the former and the new rule. It also ends invariants 1, 2, 5 and 6, but only in the new scenario. |
| The trace of `3 faults` in 60,000 walks | An error of the model. The expected steps, binary 101, are no chain, and the healed shard has all three. |
| Tests of lost disks pass `--confirm-data-loss` | As strict: their assertions are unchanged. The test of U3 now requires a refusal. |
