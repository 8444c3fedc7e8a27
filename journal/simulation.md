# Deterministic simulation of the shard

## Problem

The protocol's rules were model-checked, but a model leaves out what surrounds them: Raft and deposed leaders, clocks, files,
cleanup, forwarding, seeding and wake-ups. `internal/simulation` therefore runs the real `shard.Replica`, `crosssite`,
`envelope` and `witness.Ledger` under seeded faults. It found eight bugs. None is in the model-checked rules; four are races
with file cleanup.

```
go test ./internal/simulation                                # 300 seeds
go test ./internal/simulation -first-seed 1000 -seeds 50000  # a longer search
go test ./internal/simulation -v -seed 17 > trace.txt        # one seed, with its trace
```

A seed replays exactly for one commit. Any change to the shard or the simulation shifts the schedules.

## Design

- **Models.** A Raft group is a committed log, three replicas and the leader's uncommitted proposals, of which a change of leader
  keeps a random prefix. A file store is one copy per site, with pins and upload times. The cleaner offers every file as a candidate,
  and its deletes arrive up to 4 s late. Clients follow the retries of `internal/coordinator`.
- **Pauses inside an event.** `GetTime` sometimes runs the rest of the simulation for a while before it returns.
- **Checks at the moment of the answer.** The checks see both sites' storage, so they need no search for a linearization. Each answer
  extends one chain of shown steps per envelope. A rejection shows the lowest version that justifies it, so voiding that version
  later fails the run.
- **Recovery.** After 4 to 20 s of faults the shard must converge within 25 s, in half of the seeds without the witness, and with
  only the flushes that it schedules. Requests must then complete within 250 ms. A takeover, a one-way cut or a drain follows.

| Default seeds that reach | Faults at random times (of 300) | Also after state changes | Also directed profiles |
| --- | ---: | ---: | ---: |
| a voided purge | 3 | 1 | 29 |
| an adopted express copy | 2 | 14 | 11 |
| a snapshot of several pages | 2 | 8 | 15 |
| a cut-back | 2 | 9 | 14 |

Injecting a fault after the purge had applied was a wrong guess: the record had already left. The fault now precedes the request.

A seed costs 55 to 65 ms of CPU. The default run took 12 to 16 s on two cores of a machine shared with other builds. After the last
fix, seeds 1 to 6,000 and 100,001 to 110,000 passed.

## Bugs

The seeds are those of the version that found the bug.

| Seed | Failure | Cause | Fix |
| --- | --- | --- | --- |
| 101 | A re-seeded site owes a file forever. | A seed page listed an unreferenced file, and a late delete then removed it. | Pin the listed files. |
| 2095 | A repeat gets a receipt after the purge was acknowledged. | A deposed leader answered repeats from its stale state. | A receipt needs leadership. |
| 2 | A new group halts. | `declare-destroyed` covers all shards, and made an almost complete snapshot obsolete. | Do nothing if the peer answers and nothing is owed. |
| 2507 | A file of a `two_site` step is deleted. | The files of a backlog step were pinned at the node's stale epoch. | Wait for the shard's epoch. |
| 7462 | A step's file is at no site, and no loss is reported. | The cut-back settled owed files without a pin. | Pin the kept files first. |
| 2923 | Both sites owe a lost file forever. | The lost site's last backlog applied between the check for owed files and the `Reseed`. | Refuse while an ingest is in flight. |
| 1775 | The feed never delivers a final step. | A cursor passed skipped steps. The loss of the skipping group made them final. | Withhold the peer's later steps until the `Takeover` is confirmed. |
| 2204 | The peer owes an upload forever. | After `Resync`, cleanup deleted an upload whose entry the peer had not mirrored. | Cleanup waits for the mirrored `Resync`. |

Three of them end in an owed file that neither site has. Nothing settles such a record while the peer answers, and it blocks
`in_sync`, cleanup and the return of homes.

Other failures were errors of the simulation: messages inside a site outlived the loss of that site; a batched reply was judged
when it was sent, although its results are older; a discarded report counted as evidence of the peer; the operator could be slower
than the recovery timeout; and the checks for uploads and expiry missed deleted uploads, purged envelopes and clock offsets.

## Mutations

Each mutation was applied alone to a copy of the real code. The table gives the first failing seed, counted from 1, so the default
run detects all 49.

| Mutation | Check | Seed |
| --- | --- | ---: |
| A confirmation counts before its `Takeover` is ingested | purge needs both sites | 10 |
| A detached site orders any step without a grant | no halt | 43 |
| An envelope born before the `Detach` is private | one order | 10 |
| A private step is final while issued leases run | linearizable | 20 |
| A lease is used whatever `closed` is | linearizable | 78 |
| A grant allows reads of the peer's envelopes | linearizable | 1 |
| A grant allows 404 for an id of the peer | linearizable | 1 |
| Every grant allows a takeover | one order | 1 |
| A grant for an earlier `Detach` is committed | grant matches | 38 |
| A takeover skips nothing | nothing shown is lost | 10 |
| A takeover keeps the own watermark | recovery | 35 |
| Skipping continues after a re-seeding | recovery | 15 |
| The witness grants solo after the peer's takeover | one order | 33 |
| The witness grants a takeover after the peer's grant | linearizable | 38 |
| A wiped witness grants after one report | linearizable | 194 |
| A grant is committed while issued leases run | linearizable | 1 |
| A new leader ignores its predecessor's leases | linearizable | 207 |
| Leases have no margin for clock drift | linearizable | 109 |
| A lease is timed from the reply | linearizable | 69 |
| Leadership is never confirmed | linearizable | 1 |
| A rejection needs no freshness | linearizable | 1 |
| A rejection does not wait for finality | linearizable | 3 |
| Operations do not restart after a void | two_site is at both sites | 10 |
| A grant finalizes a purge | purge needs both sites | 6 |
| An ambiguous attempt can be rejected | rejections are final | 1 |
| A create never asks the peer for its key | exactly once | 25 |
| Re-seeding discards express copies | linearizable | 15 |
| An adopted copy voids no own step | no halt | 15 |
| A seed request ignores `expected_closed` | no replaced group | 10 |
| A site re-seeds its peer while it owes files | recovery | 39 |
| No gate | files before entry | 1 |
| The gate accepts a pin of an older epoch | referenced files stay | 6 |
| A gated entry omits the files of earlier backlog steps | files before entry | 14 |
| An append accepts a pin of an older epoch | referenced files stay | 7 |
| The home appends while it owes the envelope's files | files before entry | 7 |
| A confirmed backlog step is `two_site` | two_site is at both sites | 7 |
| An express copy names no files | two_site is at both sites | 7 |
| A detached site answers `single_site` although its peer answers | single_site needs an absent peer | 3 |
| Cleanup ignores open mirrors and owed files | recovery | 19 |
| An upload entry is not owed | uploads cross | 1 |
| No flush is scheduled for trimming the log | recovery | 4 |
| An idle home of the peer's envelopes sends no probes | recovery | 6 |
| The feed delivers tentative steps | linearizable | 1 |
| The feed delivers site a's log first | feed order | 8 |
| A new step does not end a feed watch | feed is complete | 1 |
| The expiry scan does not restart when homes move | expiry | 38 |
| A list does not wait for tentative steps | linearizable | 7 |
| A second takeover uses the committed grant | takeover needs the witness | 26 |
| The witness grants a takeover of a site that it reaches | takeover needs the witness | 2 |

Two of these were weak at first. The grant for an earlier `Detach` survived 3,000 seeds, because it does harm only together with a
takeover by the peer; a flapping verdict and a direct check now find it. The rejected ambiguous attempt took 2,555 seeds, and also
has a direct check now.

Two more mutations survive 2,000 seeds:

- **No flush at the expiry of issued leases.** The sweep flushes every 100 ms while an operation waits, so a private step is
  answered at most that much later. No check is that precise.
- **No reset of the receiver's queue after an ingest that stopped early.** By reading, the case cannot arise: a gated entry follows a
  `Resync`, which needs the confirmation of the `Detach` that ends skipping.

## Not covered

- Real Raft, the pack store, file quorums and the liveness monitor; several shards; a witness with an old disk.
- The loss of a group while its peer has no full copy, and a site map whose cleanup epoch goes back.
- After a loss, the answers to overlapping requests are checked only if they are `two_site` receipts or "purged".
- A rejected create is checked only for a state that justifies it, and a second create under the other origin is allowed whenever
  the peer was absent.
- The network repeats forwarded writes, but such a copy counts as a submission of its own. A repeated copy could take effect after
  the first was rejected, so "a rejection is final" relies on a transport that never repeats a call.

## Forwarded bulk rows

One create in three is now a row of a bulk send, which names a fixed origin at whichever site it is sent to. Within 2,000 seeds this
found a crash: a row that fell back to its own site kept its mirror watch under the old key, and an express copy of that row later
dereferenced the finished operation. With the fix, 3,000 seeds passed.

A later search of seeds 301 to 6,300 found a wrong answer in seed 4287. Two bulk sends had one key and different bodies. The site forwarded one row, which
the peer created, and then detached before the reply. Both rows fell back to this site, the other took the key, and the first got 422, which promises
that it was not applied. A reused key counted as a permanent rejection, which is true only if every attempt has the same origin. Such a row now gets 503
(`TestAmbiguousBulkRowIsNotRejectedForItsKey`). `serafin check` never reuses the key of a bulk send, and the 300 default seeds do not reach the race.
