# K47: a starting node verified tokens without the revocations

**Found by** a model that read the code. Reproduced: a3 was down during a revocation, and started while the other nodes were dead or paused. It took the token for valid.

**Cause.** The fetch at the start gave up after 1.5 s, or when the others refused. The server of a node that was not admitted did not wait for it at all.

**Fix.** Both servers open only once the node has the changes of half of its site, itself included, which overlaps every majority. Until then it answers 503 with that reason.
It then asks the other site, but does not wait for one that is unreachable.

**Test.** `TestStartingNodeWaitsForRevocations` fails without the fix. There was no script.

**Cost.** A node that starts while most of its site is down serves no status and takes no operator command.

**Not covered** (by reasoning). A node that lost both of its copies counts like any other. If the rest of the majority that stored a revocation and the other site are unreachable too,
it and a node that missed the revocation do not learn of it. Not counting a node without changes would stop every cluster that never had one while a machine is dead.
