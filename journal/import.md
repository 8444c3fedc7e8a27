# Importing finished envelopes

**Problem.** A contract of 2021 could enter only as a create and its signatures. That dated the signatures today, sealed them as if they had been made here, and put the
signers into inboxes and feed events that send invitations.

## The step

| Option | Result |
| --- | --- |
| Replay each step with a time from the client | The store would seal signatures that it never saw, and step times would no longer be its own. |
| A create with an extra member | Every reader that ignores the member, an old replica included, would take it for an open envelope. |
| A step type of its own, which is version 1 and terminal | Chosen. `StepType.CreatesEnvelope` sends it down the create path: keys, the tie-break, the gate, quotas. It needs no new row. |

One assumption of the create path did not hold: a terminal envelope could now still be withdrawn. A purge therefore waits for the create to be final, as an action does.

The summary's `created_at`, and so the order of lists, is the original time. With the time of the import, a million old contracts would push every open envelope off the first pages.

## The seal

| Option | Result |
| --- | --- |
| `seal` as usual; the step's type tells | A verifier that follows the documented three steps would accept it. A token with the scope `import` could then mint "signed here". |
| `seal` with a further claim | The same, because verifiers ignore unknown claims. |
| `import_seal`, with `import_hash` in place of `step_hash` | Chosen. Code that tests for `seal` finds none, and a seal that is moved into that member fails. `seal` keeps its meaning. |

`serafin verify --keys` fails closed for the same reason: scripts read its exit status.

## Retention

| Counted from | Result |
| --- | --- |
| The original `ended_at` | Legally the natural date, but a wrong or backdated year would make an envelope purgeable at once. |
| The import | Chosen. It is never earlier than `ended_at`, and it is the existing rule, "from the last step", with no code. The cost is a longer period for old contracts. |

## Identity and resuming

A checkpoint file was rejected: it fails for reordered lines, on another machine, and for the lines in flight. The server derives the idempotency key from `source` and `external_id`,
so plain HTTP clients get the same guarantee, and the fingerprint reports a changed line.

A repeat alone would upload every file again. Sending the JSON first and the files after a 422 would cost a search of both sites per new file, and 503 in an outage. The dry run is
the existing lookup of a key at the local leader instead. It also gives `--dry-run` the server's validation, so the command has no second copy of the rules.

## Duplicates in an outage

A duplicate is worse than for a create, because retention keeps it, and a repeated command cannot know what an earlier process sent where.

| Option | Result |
| --- | --- |
| The rules of a create | Both sites accept the manifest during a link cut. |
| `Serafin-Tried-Other-Site` on every request | A denial, a row and a further round trip per import while all is well. |
| Imports always need both sites | No duplicate, but a migration stops for the whole outage. Kept as `--strict-repeat`. |
| The shard treats an import as tried at the other site while that is absent | Chosen. It is free in sync, and only a site that has taken over goes on. |

**Wrong guess.** That rule looked sufficient. The first run of `TestManifestImportResumesAtTheOtherSiteWithoutDuplicates` found duplicates when a site was isolated from its peer and the witness:
its `Detach` *kept* the imports in flight, since their clients still waited, and the peer accepted the same keys after its takeover. A `Detach` now abandons its unconfirmed creates if one
is an import, so they need a grant or are voided. The replicas decide that from the log when the marker applies, because a new leader does not know the requests of its predecessor.
Ordinary creates in flight in that shard then also wait for the grant.

## Audit

A record per import is a create and an outcome at both sites: three steps instead of one, and a round trip before the import starts. The step already holds what and when, so only the token is missing.
One shared record per token and hour supplies it. It accepts `single_site`, as the import does; otherwise imports would stop at the full hour after a takeover.

## Paths in a manifest

A manifest comes from another vendor, and an imported file can be read by every token of the tenant. So a line must not be able to name `../cluster.json`. `os.Root` confines paths and links
to one directory without a race. Absolute paths inside it are accepted, because exports have them. A file is opened without blocking and must be regular.
