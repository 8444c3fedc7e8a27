# U5: what else fell short in the unreleased recovery code

**Found by** the model that wrote that code. These are observations, of which none has a test.

| Shortfall | State |
| --- | --- |
| The checker skipped slowed nodes; a base was sent several times; a test used an unreleased PDF library | Gone with the [removed features](removed-features.md) |
| One silence of 4.7 s and one early "node down" in 21 random seeds | Not traced. See K37 and K27. |
| About one request in 20,000 on virtual machines waits 1.1 s, also with `05315de` | Not traced |
| `in_sync` is reported while the witness is unreachable | Unchanged. The state describes the data, and `witness_reachable` the witness. |
| One random, well-formed id in 32,768 gets 503 instead of 404; restoring all data directories needs `site recover` | Costs of the recovery rules, which the manual states |
| The whole suite has not run on 2 cores | Still so |
