# Review against libraries and standards

A model that wrote none of the code read it against the source and documentation of what it relies on, fuzzed its parsers,
and tested the ports and the isolation of tenants. The machine was shared with other builds, so there are no timings.
[The earlier review](safety-review.md) covered limits and overload.

## What was read against what

Pebble's compaction scheduling and fasthttp's header parser were read in their source. The other rows compare the code with the
documented contract as the reviewer knew it; the RFC texts and the kernel's source were not opened.

| Code | Against | Result |
| --- | --- | --- |
| `multiraft` | etcd raft 3.7: the order of asynchronous storage writes, ReadIndex, membership changes, snapshots | Nothing found |
| `multiraft`, `pack`, `shardhost` | Pebble 2.1: syncs, ingestion, iterator errors, `Fatalf`, the scheduler | Bug 2 |
| `atomicfile`, `witness`, `provision`, `pack` | fsync, rename, directory entries | Bug 1 |
| `wal`, the deferred commits, `pack/redo.go` | Linux AIO, direct I/O, and a power loss at each step | Bug 3, and a gap in the tests |
| `eventloop`, `transport` | Edge-triggered epoll; `crypto/tls` after a temporary read error; client certificates | Nothing found |
| `httpserver`, `api` | fasthttp 1.80, `net/http`, `mime/multipart`, RFC 9110, 9112 and 9457 | Bugs 4 and 5 |
| `envelope`, `auth`, `keyring`, `inputfield` | RFC 8785 and 3339, JWS, JWK, JWT | Bug 6 |

## Bugs

The tests of bugs 2, 3, 5, 6 and 7 were seen to fail before the fix. Those of 1, 4 and 8 were written together with it.

| | Bug | Why the tests missed it | Test |
| --- | --- | --- | --- |
| 1 | `atomicfile.Write` did not sync the directory after its rename. A power loss could undo an acknowledged token revocation, or drop a new seal key that the Raft log already named. | It uses `os`, so the crash tests on Pebble's in-memory file system never reach it, and SIGKILL keeps a rename. | `TestWriteSyncsFileBeforeRenameAndDirectoryAfter` |
| 2 | Pebble's scheduler without a ticker ignores a flush that raises the concurrency limit, although a comment said otherwise. A backlog waited for the running compaction to end. The pack index has a constant limit and is unaffected. | It only delays compactions, and only under a backlog. | `TestFlushThatRaisesConcurrencyStartsWaitingCompactions` |
| 3 | `io_getevents` returns EINTR when it has no event and a signal is pending, even with a zero timeout. That counted as a failed write, which stops the node. | It needs a run of the completion job without a completion. None was seen; the test calls the job directly. | `TestSignalWithoutCompletionFailsNoWrite` |
| 4 | `Range: bytes=-5` on an empty file gave 416. It is satisfiable. | The range tests used a file of 10 bytes, and the fuzzer checked only satisfiable ranges. | `TestSuffixRangeOfEmptyFileIsSatisfiable` |
| 5 | fasthttp ignores `Transfer-Encoding: identity`, which `net/http` refuses. The server now refuses it too. | No test compared the two parsers. | `FuzzFraming` |
| 6 | The command line accepted `9999-12-31T23:00:00-02:00`. Its UTC year is 10000, which JSON cannot encode. | The fuzzers above it stopped before the encoding. | `FuzzParseFields` |
| 7 | The mode of the local cluster's control socket followed the umask. With 002, the user's group could wipe nodes. | Nothing listed the sockets and their credentials. | `TestPortsRequireCredentials` |
| 8 | `/v1/status` showed each tenant the number of lost files of all tenants. | The isolation tests looked only for 404. | `TestAnswersDoNotDependOnAnotherTenant` |

**A gap in the crash tests.** With the sync removed from the Raft log's checkpoint, all crash tests of `multiraft` passed: they
write too little for a segment to be reused. So did the first version of the new test, because its largest commands sync the DB
by themselves. `TestPowerLossAfterSegmentReuseKeepsEveryCommit` now has rounds without them, and failed in 3 of 3 runs with that change.

**Runs on the event loop and the write-ahead log.** `serafin check` on a real disk, so with direct I/O, found no violation in four
runs (seeds 502 to 505, 205,000 operations, 132 faults). Three of them ran under the race detector, which reported nothing. With a load
average of 35 to 115, two of those missed time limits: three silences of up to 4.4 s, and two status answers that omitted a running
node. The cause of the latter was not found. Data written by `17d4e36` gave the same list of envelopes after SIGKILL and an upgrade.
No real power loss was tried, so the durability of the AIO write itself rests on `RWF_DSYNC`.

## Parsers

Each fuzzer ran for 15 s on one core, which finds only shallow bugs. Those in bold are new. Without `-fuzzminimizetime`, one of
them spent the whole run on minimizing, and executed 3 inputs.

| Input | Fuzzer |
| --- | --- |
| HTTP/1 framing | `httpserver`: **`FuzzFraming`**; `bench`: **`FuzzParseResponse`** |
| JSON, multipart, Range | `api`: `FuzzParseJSON`, `FuzzMultipart`, `FuzzPlainParts`, `FuzzParseRange` |
| Queries, headers, cursors, ids | `api`: **`FuzzParseQueriesAndHeaders`**; `coordinator`: `FuzzDecodeFeedCursor`; `ids`: **`FuzzParseIDs`** |
| Tokens, key changes | `auth`: **`FuzzVerifyToken`**; `keyring`: `FuzzApplyChanges` |
| Frames and payloads between nodes | `transport`: `FuzzReadFrame`; `blob`: `FuzzDecoders`; `liveness`: `FuzzDecodeTable`; `membership`: **`FuzzInstallDocument`**; `shard`: **`FuzzDecodeRecord`** |
| Every transport handler | **`TestMalformedPeerMessagesStopNoProcess`**: seeded near misses against real processes, without coverage guidance |
| Files of a node | `pack`: `FuzzScanRecords`, **`FuzzParseIndexValues`**; `wal`: `FuzzDecodeFile`; `sitemap`: `FuzzParseMapRecord`; `witness`: `FuzzDecodeStoreFile` |
| Configuration | `config`: **`FuzzReadCluster`**; `provision`: `FuzzParseMachines` |
| CSV, typed values, flags | `bulkcsv`: `FuzzParse`; `inputfield`: **`FuzzParseFields`**; `cli`: `FuzzFlagValues`, `FuzzOutputHasNoControlCharacters` |
| Records and exports | `client`: `FuzzVerify`; `archive`: `FuzzVerify`, `FuzzLocalName` |

The list of lost files, a sequence of fixed-length records, has no fuzzer. The guess that malformed peer messages would crash a
node was wrong: 3,000 for each of the main methods stopped no process.

## Ports and tenants

`test/security` lists the listening sockets of each process, calls every operation of the OpenAPI document with six invalid
credentials, and dials the peer ports with three invalid certificates. It also sends a tenant's requests before and after another
tenant stores the files and envelopes that they name, and requires equal status, headers and body.

What remains visible:

- The static `/status` page, and 404 or 405 for a wrong path or method, need no token.
- `files_stored` and the `_owed` figures are totals over all tenants, as the contract requires. A tenant's copy of the same bytes
  counts separately, so the total does not reveal who has a file.
- Event ids and `cursor=now` contain log positions, and so the number of steps of all tenants. Encrypting them would change ids
  and cursors that consumers have stored, and hide little beside `files_stored`.
- Timing was not examined.

## As a new maintainer

The README's demo and its walk-through worked from a fresh clone. `deadcode` found only `client.ParseHash`, which is public API.
The Go duplicates of six lines or more were mostly tests, and the status type that the client must not import from `internal`.
Two shorter patterns had spread: eleven copies of a non-blocking send, now `wakeup.Notify`, and five of reply-or-fail, now
`Request.Answer`. The docs did not say that `commit.log` keeps purged bytes until they are overwritten.
