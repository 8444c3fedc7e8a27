# N56: a blocked log stops shards at both sites

**Found by** an independent tester of the environment, a model.

**How it showed.** With a1's log pipe full, a routine restart of a3 failed 60% of the signatures at both sites until the pipe was read.

**Cause.** Logging was synchronous. The failure detector logs under its mutex, so a1 stopped answering heartbeats while its Raft groups still led shards.

**Fix.** `internal/logqueue` queues 4,096 lines, drops further ones and later logs their count. Every exit first flushes the queue for up to 2 s.
The line that precedes an exit on a storage failure could block in the same way, and no longer can.

**Tests.** `TestNodeSurvivesBlockedLog` fails on 6375e6b, and passed ten times with the fix. `TestBlockedOutputDropsAndCountsLines` covers the queue.
The tester's script passes, with 120 of 120 signatures `two_site`.

**Cost.** SIGKILL or a panic loses the lines that are still queued.

**Rejected.** Moving that one call out of the mutex: the event loop and the Raft groups log too.
