# GX1: one stalled S3 response stopped a follower for good

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** A proxy sent half of a response and kept the connection open. The follower did nothing for 180 s, and kept its lock.

**Cause.** The library's transport limits the wait for the headers, but not the transfer of a body.

**Fix.** A connection to a bucket fails after a minute in which no byte has moved. That covers downloads, uploads and listings. The finder's script passes.

**Tests.** `TestOnlyStalledResponseTimesOut`.

**Cost.** One timer update per read and write of a socket.
