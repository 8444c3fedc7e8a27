# Scopes, revocation of a tenant, and expiry

A trial as an adopting company purged a sealed lease with a token that was meant for a mailer. The same trial found Z16 and Z17: nothing warned
before a certificate or token expired, and the documented renewal broke the CLI. Nothing here was timed.

## Scopes

Release 0.2 ignores unknown claims, so during an upgrade a plain `scope` claim would have granted `purge` at every old node.

| Option | Result |
| --- | --- |
| Refuse to issue before cluster version 5 | `serafin token` is offline, and would have needed the cluster. |
| A new role for every token with scopes | Safe, but no new token would work during an upgrade. |
| A new role only if the token lacks `read`, `write` or `purge` (chosen) | An old node rejects exactly the tokens that it would widen. It has no route for `hold` or `import`. |

`TestPreviousReleaseRejectsNarrowerTokens` checks that with the old program. A route without a scope stops the server at start, and a test
calls every tenant route with every single scope and compares with `x-scopes` in the OpenAPI document.

`Prefer: return=representation` was a way around `read`: a `view` returned the whole record. The receipt now omits it.

## Revoking a tenant's tokens

Tokens are not recorded, so the revocation needs a property of the token.

| Option | Result |
| --- | --- |
| A generation number per tenant | Issuing needs state. A second copy of the operator directory issues revoked tokens. |
| The time of issue (chosen) | No state. It relies on the operators' clocks, as the order of token keys does already. |

The standard `iat` has whole seconds, and a script revokes and issues within one. So the claim is `iat_us`. A token without it counts as older than any revocation.
`keys rotate-token-key` signs the tokens of `cluster.json` again, which would have revived them; it and `token renew` now share one test for revocation.

## Expiry

For the same reason a node can only warn about tokens that it sees. The verifier's cache has them, so each entry got a time of last use, which costs one clock read per request.
A fixed period of 14 days would warn for ever about tokens that are rotated weekly, so it is capped at a quarter of the lifetime.

The authority expires on the same day as the first certificates, so new leaves alone would have renewed nothing. `cert renew` signs the authority again with
its key and subject. Old and new certificates then verify under both, and no order of processes is needed. A new key would also have invalidated the stored key changes.

| Trigger of the reload | Result |
| --- | --- |
| SIGHUP | A second step on 81 machines, and a forgotten one shows only at expiry. |
| Each handshake | A hung disk would block connections. |
| A poll every 5 s (chosen) | A half-copied pair fails its check, and the next poll succeeds. |

The nodes could have taken the witness's certificate from their TLS sessions, but those outlive a reload, so the warning would have stayed. They ask the witness instead, only while an operator or Prometheus asks them.
