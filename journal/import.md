# Importing finished envelopes

**Problem.** A contract of 2021 could enter only as a create and its signatures. That dated the signatures today, sealed them as if they had been made here, and put the
signers into inboxes and feed events that send invitations.

## The step

| Option | Result |
| --- | --- |
| Replay each step with a time from the client | The store would seal signatures that it never saw, and step times would no longer be its own. |
| A create with an extra member | Every reader that ignores the member, an old replica included, would take it for an open envelope. |
| A step type of its own, which is version 1 and terminal | Chosen. `StepType.CreatesEnvelope` sends it down the create path: keys, the tie-break, the gate, quotas. It needs no new row. |

The summary's `created_at`, and so the order of lists, is the original time. With the time of the import, a million old contracts would push every open envelope off the first pages.

One assumption of the create path did not hold: a terminal envelope could now still be withdrawn. A purge therefore waits for the create to be final, as an action does.

**Missed.** The archiver made the same assumption. The independent check found bundles of imports that were archived while tentative, voided by a takeover, and repeated under another id.
No purge erased them. Erasing at the voiding was rejected, because a merge can restore a voided create whose hot files are evicted. The archiver now writes no first bundle before step 1 is final
(`TestVoidedImportLeavesNoBundle`). A first version of that test held back the files, passed without the fix, and was replaced by one that isolates the site under its lease.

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

The workload of `serafin check` has imports that go to both sites, and `one_envelope_per_import` excuses no cut. It found no duplicate in seeds 1 to 110 of `TestImportsStayUniqueUnderRandomFaults`,
nor in seeds 1 to 15 of `serafin check --storage --imports`.

## Audit

A record per import is a create and an outcome at both sites: three steps instead of one, and a round trip before the import starts. The step already holds what and when, so only the token is missing.
One shared record per token and hour supplies it. It accepts `single_site`, as the import does; otherwise imports would stop at the full hour after a takeover.

## Paths in a manifest

A manifest comes from another vendor, and an imported file can be read by every token of the tenant. So a line must not be able to name `../cluster.json`. `os.Root` confines paths and links
to one directory without a race. Absolute paths inside it are accepted, because exports have them. A file is opened without blocking and must be regular.

## Speed

`go test -run '^$' -bench Import -benchtime 1x ./test/timing` on an idle 32-core AMD EPYC machine: three nodes per site, a round trip of 30 ms, no bandwidth cap. Three alternating runs each; the table has their ranges.
The HTTP and Go clients run as many requests at once as the command.

| Input | HTTP | Go client | Command |
| --- | --- | --- | --- |
| 1 line of 400 KB | 113 to 150 ms | 36 to 126 ms | 97 to 130 ms |
| 1 line of 100 files of 400 KB | 1.70 to 1.76 s | 1.70 to 1.77 s | 0.56 to 0.64 s |
| 1 line of 100 MB | 0.81 to 0.85 s | 0.81 to 0.86 s | 0.91 to 1.03 s |
| 500 lines of 400 KB | 0.61 to 1.08 s | 0.57 to 0.87 s | 0.61 to 1.18 s |
| 3,000 lines of 4 KB | 1.86 to 1.88 s | 1.87 to 1.92 s | 1.97 to 2.01 s |

That was the first version, with 64 lines and 64 MiB in flight. The command's dry run per line and its hashing cost 5 to 12%. It wins on many files because it uploads them separately, while one multipart request
limits its concurrent parts. The worst gap was to the link: small lines waited for the round trip, at 1,500 per second.

| Lines and bytes in flight | 3,000 lines of 4 KB | Their resumption | 1,000 lines of 400 KB | p99 of 200 creates/s of another tenant beside those (38 to 40 ms alone) | The same beside 8,000 lines of 4 KB |
| --- | --- | --- | --- | --- | --- |
| 64, 64 MiB | 1.97 to 2.01 s | 1.73 to 1.74 s | 1.30 to 1.39 s | 86 to 98 ms | 42 to 43 ms |
| 256, 64 MiB | 0.71 to 0.80 s | 0.51 to 0.53 s | 1.23 to 1.30 s | 301 to 342 ms | 52 to 57 ms |

More lines triple the rate of small imports, but more bytes only queue in front of signers. The command therefore has 256 lines and 8 MiB in flight. **That combination is not timed.**
Small lines do not reach the byte limit, so the second row should apply to them. Lines of 400 KB should be slower than in either row, and disturb signers less.

Its peak RSS in a dry run was 114 MiB for 50,000 lines, and 126 MiB for 400,000.
