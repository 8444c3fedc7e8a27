# RB7: a returning disk made an older token key valid again

**Found by** an independent tester of the runbook, a model.

**How it showed.** Site b missed two rotations, and site a was lost. After another rotation and `retire-token-keys`, a disk of site a returned. Tokens of the first missed key then worked at all six nodes.

**Cause.** The command retired only the keys that reachable nodes listed.

**Fix.** Each rotation records the replaced key in the operator directory, and the command retires those too.

**Rejected.** A change that retires all lower sequences needs a new rule on the nodes, and can retire the current key after an interrupted rotation.

**Test.** `TestRetirementCoversKeysThatNoReachableNodeKnows` fails on 503ba58, and passed ten times with the fix. The tester's script passes.

**Cost.** One file in the operator directory. It lacks the keys that an earlier release replaced; repeating the command after the disk's return retires those.

## EE7: a key that an earlier release replaced

**Found by** a developer, a model, who checked what the fix of RB7 had left.

**How it showed.** Without that file, the same steps make the first missed key valid again. It needs two rotations by a release before `e7c7479`, which a whole site has missed ever since.
The command fails while the other site does not answer, and says that it may still accept the tokens.

**Fix.** The retirement is one signed change that carries the key that stays and its sequence. A node rejects every key with a lower sequence,
whenever that key arrives. `former-token-keys.json` is gone. The objection above, that this can retire the current key, ends because the change
itself adds that key at that sequence, and the key of an interrupted rotation has a higher one.

| Option | Result |
| --- | --- |
| A sequence that counts changes, as before | A directory without `token-key-sequence.json`, at a site that missed rotations, numbers its key below the missed ones. A sequence is now at least the time in milliseconds, and above all known ones. |
| The time of the retirement as the bound | An outdated directory at a site that missed a rotation would retire the newest key. The bound is the sequence of the key that stays. |
| A new kind of change, at cluster version 5 | `04f48ff` neither stores nor relays it, so the command would need a second path during an upgrade. It is a member of `add_token_key`, which that release ignores but keeps, and applies once upgraded. |
| No retirement by id | Nodes of `04f48ff` would accept the old keys until their upgrade. The command still retires the known ids as well. |

Reading this code showed a lockout: a repeated rotation could reuse a pending key that had been retired meanwhile. It now takes a new key.

**Tests.** `TestRetirementCoversKeysThatAnEarlierReleaseReplaced`, which now also deletes the sequence file, and `TestRetirementCoversEarlierKeysInAnyOrder`.

## IC1 and IC2: a second operator machine

**Found by** an [independent tester](../independent-check-of-version-5.md), a model.

| Id | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| IC1 | In a link cut, site a had a rotation and site b two revocations. `retire-token-keys` in a directory from before the rotation succeeded: it retired the newest key and kept the older one. | Only the node with the most changes was asked for the newest key. `04f48ff` has the same check. | Any node's key refuses the command, unless its sequence shows it to be earlier. |
| IC2 | Only `token-key.json` was copied to the second machine. Its retirement missed a key that site a alone knew, as in EE7. | The bound came from that machine's old `token-key-sequence.json`. | The bound is at least the sequence that the nodes report for the key. |

A node of `04f48ff` reports no sequence, so one that has missed a rotation now refuses the command until it has caught up.
