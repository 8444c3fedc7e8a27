# JP9: a purge at a disputed time was backdated

**Found by** an independent tester of the core, a model. Release 0.3 has it too; it is the rest of JH9 and JH11.

**Symptom.** The witness was down, and both sites restarted, site b first and 15 days behind. Purges got 204. Once the time was right again, `backup prune` deleted their envelopes seconds after the purge. With clocks 1 h behind, the status showed no pending erasure while three nodes had the document.

**Cause.** The purge got the agreed time, here the earlier one. It waited for the end of a dispute only if a retention ended within it.

**Fix.** No purge is appended at a disputed time. The latest bound would also protect the backup, but a site that has started alone knows none, and a wrong one would postpone the prune without a limit.

**Cost.** Purges answer 503 until two locations agree on the time.

**Test.** `TestPurgeGetsNoDisputedTime`.
