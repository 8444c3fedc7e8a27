# Repeats of creates that a restored site has forgotten (RD1, RD7)

**Problem.** A site runs alone, acknowledges a create, and is restored from machine snapshots. A repeat without `strict` then made a second envelope before `site recover`.
The key has no copy left, so the repeat looks like a new key. Two requirements meet here: a doubt must block no new key, and a disaster must give no wrong answer.

| Option | Result |
| --- | --- |
| Refuse every unknown key during a doubt | Rejected. Each power loss of a lone site would stop all creates with a key at both sites. It would also be incomplete: a snapshot from a second before the cut leaves no doubt. |
| Create the envelope under the other site's origin | Rejected. It assumed that the repeat gets the forgotten id, but a cold start already changes the id epoch. It would still make a second envelope, and stop creates in a cut. |
| Tell the witness each key | Rejected. An isolated site must accept creates. |
| Refuse wherever a process or the request has evidence | Chosen. |

| Evidence | Before | Now |
| --- | --- | --- |
| The witness or an anchor file shows later writes of a lone site, and the other site is down | 201 | 503. The create waits for the group's first round, which takes up to 1 s if the witness is silent. |
| `Serafin-Tried-Other-Site: true`, or a bulk send that began at the doubted site | 201, because that site denied a key that it had forgotten | 503 `key_in_doubt`, also after a takeover. A flag of the forwarded operation covers the time before the `Resync`. |
| The stored id epoch | A random new epoch repeated the forgotten id in 1 of 65,535 cold starts | The new epoch avoids the stored one and its 1,023 successors. That chance remains only against a cold start that was forgotten too. |
| None | 201 with another id, while the forgotten id answers 503 | The same. Every process has the state of a power loss and the request is that of a new key, so this is an [assumption](../docs/guarantees.md#assumptions). |

The other site still accepts a plain repeat while the restored group is unconfirmed. It cannot reach that group, as in a cut.
The first row gives up creates with a key in one disaster. `TestOriginalDisksDoNotStandInForCopiesThatRanLater` made its envelopes that way, and now sends no key. Its assertions are unchanged.

## A copy from a cut without a create (RD7)

A shard with no doubted birth and no grant of the witness had no doubt. Lists were complete without its forgotten envelopes, their files answered 404, and a strict repeat made a second envelope.

Doubting every open `Detach` would bring back [Z13](power-cuts.md), since each returning site detaches. So the shard now commits that its peer site is gone, once per `Detach`, beside the request for a grant.
Only a copy with that flag is doubted. One without it is from before the cut.

**Model.** Invariant 10 now covers unknown envelopes if the backup is from the cut in which the site was restored. The former rule broke it in 3 actions, which is the mutation `doubt-ignores-cut`.
The model has no repeated requests, so only `test/virtual/forgotten_creates_test.go` checks the first two rows above. Its five cases failed before the change.

**RD8.** 20,000 walks of a new scenario found an older fault. A restored group created an envelope while unconfirmed, was restored again, and retired unaided, so that envelope went backwards.
The peer had mirrored a forgotten `Resync` with the same detach number. Private steps that were never compared now make the retirement wait, whatever that number is.

## The rest of RD1

A model that did not write the argument above has checked it, and found one case that it does not cover. While a site [waited for missing voters](former-voters.md) or merged their replicas, it denied the keys that only those had.
A repeat at the other site with `Serafin-Tried-Other-Site: true` then made a second envelope. Such a site now refuses that lookup, as one with a doubt does: `TestMarkedRepeatWaitsForTheVotersThatHaveItsEnvelope`.
The cost is 503 `key_in_doubt` for marked repeats until the voters return or the operator confirms.

Three cases remain, all for a repeat that is not `strict` and that the site which gets it cannot tell from a new key.

| Case | The same state results from | What a refusal would break |
| --- | --- | --- |
| An isolated site is restored to before its cut | A power loss of a site that was in sync | No create would be accepted after a power loss. |
| A lone site is restored, and has a doubt | A power loss of a lone site | Neither site would accept a create with a key until `site recover`. |
| The voters that accepted the key in isolation are down, and the shard is rebuilt | Two machines that died in a site that was in sync | The same for that shard. A refusal at this site alone does not help, since the client then goes to the other with an attempt that was not applied. |

The first has no fix. In the others the store could refuse, and the brief's promise that both sites accept new envelopes was given precedence.
`TestRepeatOfACreateThatARestoreErasedMakesNoSecondEnvelope` shows the first, and is expected to fail.
