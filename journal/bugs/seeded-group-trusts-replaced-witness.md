# QR1, QR2: an empty or newly seeded group trusted the first of two live witnesses

**Found by** developers, both models, by reading: QR1 by that of [PF10](obsolete-witness-excludes-grant.md), and QR2 by that of QR1. A unit test reproduced QR1, and the simulation QR2. Neither was shown on processes.

**How they showed.** A witness is replaced while it still runs, both sites answer the second, and one site then loses its group.

- QR1: the empty group asked the first witness whether the lost group had a grant. It believed the obsolete numbers, and the seeding reported no possible loss.
- QR2: in a later cut, the first witness allowed the seeded group a takeover, while the other site had a grant of the second. That is [JR6](two-live-witnesses.md) again.

**Cause.** The number of the latest answered query was lost with the group, and a confirmed witness does not ask again.

**Fix.** The peer's number stands in for it. Its report carries the number to the seeder, which treats a witness with an earlier query like an empty one, and the seeded state starts with it.
The number is 0 below cluster version 6, so nothing changes there. The recovery model has one witness, and is unchanged.

**Tests.** `TestWitnessWithAnEarlierQueryExcludesNoGrant` (its case "seeding"), `TestFirstOfTwoLiveWitnessesAllowsASeededGroupNoTakeover`.

**Cost.** One field in the report between the sites.

**What remains.** By reading, a shard that is rebuilt without a live copy at either site starts with the number 0. So does a seeding from a peer that has not yet answered the second witness.
