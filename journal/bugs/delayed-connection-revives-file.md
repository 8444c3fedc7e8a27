# JF2: a write on one delayed connection revived a deleted file

**Found by** a developer, a model, who tried what the fix of [GF10](late-write-revives-deleted-file.md) had left open.

**Symptom.** In virtual time, with a grace period of 30 s, the connections for files were held while all nodes stayed up. An upload failed, and cleanup deleted it. When the hold ended, the other site served the file.

**Cause.** A node closed silent connections only if their sender was down, because it could not tell an idle connection from a delayed one.

**Fix.** From cluster version 6 a node sends a keep-alive frame on each of its connections for files, nine times per grace period. The receiver closes every such connection that has been silent for a third to two thirds of that period.

**Rejected.** Closing idle connections without keep-alives, which makes the next write wait for a handshake, or fail if it crosses the close.

**Test.** `TestWriteOnADelayedConnectionDoesNotReviveAFile` fails without the fix. With a grace period of 5 s it failed with the fix too, probably because the upload's resends were still running then.

**Cost.** One frame and its answer per connection, by default every 2 h 40 min.
