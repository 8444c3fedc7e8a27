# DC2: the checker rejected a handoff that the protocol allows

**Found by** `serafin check --seed 8107 --duration 2m --rate 100`, run by a model: 22 violations of `no_unauthorized_handoff`.

**Cause.** Node b3 was dead, and b2 was cut from site a and the witness. Two of three nodes were silent towards the witness, which is its
[rule for a takeover](../../docs/protocol.md#the-witness). The checker knew that combination only for the link. The run had no other violation.

**Fix.** The checks of handoffs and of create keys apply the same rule to cuts from the witness. The store is unchanged.

**Test.** `TestHandoffIsAuthorizedIfMostNodesAreSilentTowardsTheWitness` fails without the fix. With it, the saved history has no violation.
