# RB7: a returning disk made an older token key valid again

**Found by** an independent tester of the runbook, a model.

**How it showed.** Site b missed two rotations, and site a was lost. After another rotation and `retire-token-keys`, a disk of site a returned. Tokens of the first missed key then worked at all six nodes.

**Cause.** The command retired only the keys that reachable nodes listed.

**Fix.** Each rotation records the replaced key in the operator directory, and the command retires those too.

**Rejected.** A change that retires all lower sequences needs a new rule on the nodes, and can retire the current key after an interrupted rotation.

**Test.** `TestRetirementCoversKeysThatNoReachableNodeKnows` fails on 503ba58, and passed ten times with the fix. The tester's script passes.

**Cost.** One file in the operator directory. It lacks the keys that an earlier release replaced; repeating the command after the disk's return retires those.
