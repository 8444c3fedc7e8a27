# RB7: a returning disk made an older token key valid again

**Found by** an independent tester of the runbook, a model.

**How it showed.** Site b missed two rotations, and site a was lost. After another rotation and `retire-token-keys`, a disk of site a returned. Tokens of the first missed key then worked at all six nodes.

**Cause.** The command retired only the keys that reachable nodes listed.

**Fix.** Each rotation records the replaced key in the operator directory, and the command retires those too.

**Rejected.** A change that retires all lower sequences needs a new rule on the nodes, and can retire the current key after an interrupted rotation.

**Test.** `TestRetirementCoversKeysThatNoReachableNodeKnows` fails on 503ba58, and passed ten times with the fix. The tester's script passes.

**Cost.** One file in the operator directory. It lacks the keys that an earlier release replaced; repeating the command after the disk's return retires those.

## EE7, open: a key that an earlier release replaced

**Found by** a developer, a model, who checked what the fix of RB7 had left.

**How it showed.** Without that file, the same steps make the first missed key valid again. It needs two rotations by a release before `e7c7479`, which a whole site has missed ever since.
The command fails while the other site does not answer, and says that it may still accept the tokens.

**Why it is open.** Neither the operator directory nor any reachable node has the key's id. Only the rejected retirement by sequence could reach it.

**Test.** `TestRetirementCoversKeysThatAnEarlierReleaseReplaced` is expected to fail.
