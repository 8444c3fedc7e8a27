# K12: a move skipped a failed node with the last copy

**Found by** a model that read the code.

**Symptom.** Reproduced on processes: with b down, a4 stops and the other copies of its files are damaged. The moves completed and a4 was removed.

**Cause.** The last pass did without any one member, because each file has two copies. The second may have been lost since.

**Fix.** Every member of a moving group reports whether it has authority there. One failed member is skipped only if all others have it, or the peer
site has all files. This holds for moves after `replace_after` too. A node that starts as a joining member has acknowledged nothing, so it has authority.

**Cost.** A restart ends authority. With one node dead, another restarted and the peer site down, the group has three copies but stays listed as moving,
so its other members cannot be decommissioned until one of the two returns or the dead node is given up.

**Tests.** `TestDecommissionWaitsForTheNodeWithTheOnlyCopies`, `TestMoveSkipsAFailedNodeOnlyIfNoOtherMemberHasLostCopies`.
