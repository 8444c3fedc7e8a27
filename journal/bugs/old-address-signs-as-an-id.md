# GE1: an old address signed as the new recipient

**Found by** an independent tester of edge cases, a model.

**Symptom.** The party ids were addresses. After `reassign ID ada@example.com alan@example.com`, `sign ID ada@example.com` succeeded, and the record showed Alan's signature.

**Cause.** The command matched ids before addresses.

**Fix.** An argument with `@` counts as an id only if that party has the address, or was never reassigned and no other party has it. An id and an address of different parties are refused.
`--by-id` names any party by its id, because a party that was reassigned to the address of another would otherwise be unreachable. The script passes.

**Cost.** A script that names a reassigned party by an id with `@` needs `--by-id`.

**Test.** `TestIDThatIsAnAddressNamesNoOtherPerson`.
