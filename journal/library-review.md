# Review against libraries and standards

A model that wrote none of the code read it against the source and documentation of what it relies on, fuzzed its parsers,
and tested the ports and the isolation of tenants. The machine was shared with other builds, so there are no timings.
[The earlier review](safety-review.md) covered limits and overload.

## First reading

Pebble's compaction scheduling and fasthttp's header parser were read in their source. The other rows compare the code with the
documented contract as the model recalled it. [The second reading](#second-reading-from-the-sources) opened the sources, and found a
loss of data where the first row says "Nothing found".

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

## Second reading, from the sources

Another run of a model opened these texts and compared them with the code.

| Code | Source and part | Result |
| --- | --- | --- |
| `multiraft` | `go.etcd.io/raft/v3` 3.7.0: `doc.go`, `rawnode.go`, `read_only.go`, `log.go`, `log_unstable.go`, the `Storage` interface, `raft.go` from `newRaft` on, the transitions in `tracker/progress.go`, `Changer.Simple` and `VoteResult` | Bug 9 |
| `transport`, `pki` | Go 1.26.8, `crypto/tls/conn.go`: `readRecordOrCCS`, `readFromUntil`, `Read`, `Write`, `handleKeyUpdate`. In the handshake: `processCertsFromClient`, `verifyServerCertificate`, `negotiateALPN` | No bug |
| `httpserver` | RFC 9112, sections 2.2 to 9.7 (`rfc9112.xml` of httpwg/http-core); fasthttp 1.80.0, the request and trailer parsers in `header.go`, and `headerscanner.go` | Bugs 10 and 11 |
| `envelope/canonical.go` | RFC 8785, sections 3.1 to 3.2.3 (the author's `rfc8785.xml` during final editing; the end of 3.2.3 as quoted elsewhere) | No bug |
| `api/errors.go` | RFC 9457, sections 3 to 5, in a Korean translation, which was the copy that the search found | No bug |
| Times in `api` and `envelope` | RFC 3339, sections 5.6 and 5.7, also in a Korean translation | No bug |
| `wal` | man-pages 6.03: `open(2)`, `io_submit(2)`, `fsync(2)`; `linux/aio_abi.h`; Linux `fs/iomap/direct-io.c` at `001397f5ef49`, `fs/ext4/fsync.c` at `0588000eac9b` (an old version), excerpts of `aio_prep_rw`; Pebble 2.1.7 `vfs` | No bug; new tests |

### Bug 9: a leader without committed entries

With `AsyncStorageWrites`, Raft sends `MsgVote` before the candidate's term is on its disk. It holds back only the candidate's own
vote (`campaign`), and `stepCandidate` accepts any quorum. So the two other voters can elect a replica whose disk has stalled:

1. B has entries 4 to 13 of term 2 only in memory. A has them on disk, C lacks them. None is committed.
2. A and C elect B for term 3. B sends entry 14 of term 3 to A, and crashes.
3. B restarts in term 2 with entries up to 3. C repeats its vote, so B leads term 3 again, and commits entries 4 to 6 with C.
4. B fails. A's last entry (term 3, index 14) beats C's (term 3, index 6), so A leads term 4 without the committed entries.

The test failed in 5 of 5 runs without the fix; the logs above are from one of them. The group then hangs, because C refuses to
replace what it has committed. An empty replacement for B would have taken A's log. Earlier tests missed it because it needs a stalled
fsync and a crash at one node, and a particular loss of messages at both others. The first reading checked that each response waits for
its write, which is the library's whole documented contract, and the code meets it.

| Option | Assessment |
| --- | --- |
| Send `MsgVote` after the fsync | Not built. It puts two fsyncs in series, and one above 100 ms lets a second candidate start and split the vote. |
| Count granted votes after the fsync | Chosen. The fsyncs stay parallel. With one of three voters down, the own vote was needed anyway. |

A candidate with a stalled disk now collects votes and never leads, so it also does not campaign again until its term is durable.
`durablevote_test.go` fails without either change. Its second test first failed in 5 of 15 runs on two cores under the
race detector: the followers had become quiescent, and its filter dropped what wakes them. It now starts quiescent and wakes one.
The search of public issues found no report of this for etcd raft.

The rest matched. Log writes complete in order, and responses follow them. A commit index that is not stored is relearned, and is
stored with every membership change. A snapshot replaces the log and the hard state in one ingestion. `Storage` shows entries before they
are durable, but Raft reads only below `unstable.offset`. In 3.7 a heartbeat's context is a position in the queue of reads, so an
acknowledgement still proves that the heartbeat left after the lease request. Raft silently replaces a second pending membership
change, which `changeDone` and `isServing` rule out.

### HTTP, TLS and formats

| | Bug | Why the tests missed it | Test |
| --- | --- | --- | --- |
| 10 | fasthttp replaces a read timeout before the trailer by its own error. A client that stalled after its last chunk got 400 instead of a retryable 503. | No test stalled at that byte. | `TestStalledChunkedBodyIsATimeout` |
| 11 | An overlong request line got 431. Section 3 requires 414. | The only long input was a header. | `TestFraming` |

Known deviations, left as they are:

- The value of `Host` is not validated (RFC 9112, 3.2), and nothing reads it. An unknown transfer coding gets 400, not 501 (6.1).
- A client that half-closes during a long wait counts as gone, although section 9.6 says that it may still expect the response.
- Input that is not HTTP gets a plain-text error, not a problem document.
- Times in requests need an upper-case `T` and `Z`, which RFC 3339 lets a protocol demand, and cannot name a leap second.
- Only `net.Error.Temporary`, which is deprecated, keeps `crypto/tls` from making `EAGAIN` permanent. Every polled connection would
  fail at once if that changed, so the transport's tests would show it.
- A node creates its data directory, and `download` its output directory, without a sync of the parent. `ext4_sync_file` covers that.

### The flush of `commit.log`

`O_DIRECT` alone guarantees nothing (`open(2)`). Each of the log's writes has its own flush:

| Write | Flush |
| --- | --- |
| The header | `fdatasync`, then `fsync` of the directory, before the first append |
| A new segment | All of its 1 MiB is written, so no hole or unwritten extent remains. `fdatasync` covers the file's size. |
| Any other | AIO with `RWF_DSYNC`. `__iomap_dio_rw` uses FUA if the device has it and no metadata is dirty. Otherwise `iomap_dio_complete` calls `generic_write_sync` before it reports the completion. |

`device_test.go` fails if the flag is removed, if it moves to another field of the control block, or if the direct path skips
`fdatasync`. All three changes were tried; the earlier tests passed with each.

On ext4 over virtio (Linux 7.3, write-back cache, no FUA), the flush counter in `/sys/block/vda/stat` was read before and after each
of 2,000 appends, alternately with and without the flag. Other processes flushed the same disk, so totals prove little, but an append
during which the counter stood still had no flush.

| | Appends without any flush, in three runs | Flushes |
| --- | --- | --- |
| `RWF_DSYNC` | 0, 0, 0 | 3,702, 3,892, 3,733 |
| Flag cleared | 1,022, 1,330, 1,205 | 1,447, 1,011, 1,265 |

Whether a device obeys the flush is still untested.

### Changed tests

| Commit | Verdict |
| --- | --- |
| `29de694` | Weaker. It answered each write before it awaited the next, and passed with a `BeginWrite` that sends one write at a time. Now it answers early only if the link has really become slow, and fails with that change. |
| `6949d8c` | As strict: it waits longer for the same error. |
| `c7d6e78` | As strict: fewer clusters run at once, and no assertion, rate or seed changed. |
| `17a42b0` | As strict: only the range of candidate ports changed. |
| `331cab2` | Stricter: the assertions are the same, and they now start only once no intact copy is found. Its loop has no timeout of its own. |
| `31ea54e` | As strict on a read: a success fails the test unless an intact copy appears on a disk, and the same refusals must follow. The added read's status is left to the history checker, which refuses a 404, 410 or 500. One case is lost: a read now always finds the damage first, where the download used to race it. The new loop has no bound. |
| `ff455d2` | Changes no existing test. The new one contradicts the old rule in both orders of the lost write. It sets the link's state directly, with no fenced node. |

## Parsers

Each fuzzer ran for 15 s, which finds only shallow bugs. Those in bold came with the first reading. Without `-fuzzminimizetime`, one of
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

The second reading ran those 30 again with two workers, and added 11: `blob` (`FuzzDecodeGroupsAndAnswers`, `FuzzLoadLosses`), `gc` and
`multiraft` (`FuzzDecodeKeys`), `coordinator` (`FuzzDecodeFileKeys`), `shardhost` (`FuzzDecodeCallAndResponse`), `transfer`
(`FuzzReadExport`, `FuzzStreamMessages`), `pack` (`FuzzReplayRecord`), `history` (`FuzzReadBulkLines`) and `client` (`FuzzParseKeySet`).
None found a failing input. `FuzzParseResponse` once ended with "context deadline exceeded" as its 15 s ran out, and saved no input;
limited by count instead, it passed 300,000. `test/security` passed.

A twelfth made Pebble's `batchrepr.DecodeStr` panic on a truncated batch, and was dropped: that parser gets only batches that the node
wrote itself, under the log's checksum. Single fixed-width fields in the checksummed rows of the DBs have no fuzzer.

The guess that malformed peer messages would crash a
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
