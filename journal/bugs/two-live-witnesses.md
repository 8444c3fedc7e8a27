# JR6: of two live witnesses, the first allowed a takeover against the second's grant

**Found by** the developer of [HM1](resumed-witness-grants-takeover.md), a model, by reading. Another model reproduced it in the simulation; it was not shown on processes.

**Symptom.** A witness is replaced while it still runs, as after a change of its DNS name, and some nodes keep their connections to it. In a cut, site a gets a grant from the second witness, and site b a takeover from the first. Both then sign one envelope.

**Cause.** A witness grants on the answers of both sites to its query. HM1's fix discards them only when a node presents the other witness's counter, and the node of site b's leader had never seen that.

**Fix.** A query has a number: the witness's counter at its start. From cluster version 6 a shard commits that number before it answers, and each later report and request for a grant carries the highest.
A witness that sees a higher number than its own distrusts its disk, and asks both sites again with a still higher one. This is the promise of Paxos.
A request from before the commit is covered by the report, like one to a witness that has since stopped. That is the case of the model `sites`, in which old replies stay deliverable, so the model is unchanged.

**What failed.** The first version let the shard number the queries by their nonces. A late query of a stopped witness then outranked the running one, which refused the next takeover. The simulation found that in 2 of 300 seeds.

**What remained.** The first witness still answered the read-only query with its obsolete numbers. That is [PF10](obsolete-witness-excludes-grant.md).

**Cost.** One commit per shard at each start of the witness. A shard that cannot commit gives no answer.

**Tests.** `TestFirstOfTwoLiveWitnessesAllowsNoTakeoverAgainstTheGrantOfTheSecond`, `TestAnswerToALaterQueryOfAnotherWitnessRestartsTheQuery`.
