# GX4: an upload over HTTPS had no checksum

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** A proxy that ends TLS changed one bit of a bundle. The run deleted the intact older bundle and was complete.

**Cause.** minio-go signs the payload only over plain HTTP, and sends no checksum unless asked.

**Fix.** Every upload of the archive and the backup has `Content-MD5`. The library buffers a body in memory unless it can read it twice, so the backup spools the ciphertext, and the archiver passes its spool. The finder's script passes.

**Rejected on paper.** A comparison of the ETag comes after the object is replaced, and an ETag is no MD5 under some kinds of encryption.

**Tests.** `TestS3RefusesUploadThatChangesInTransit`.

**Cost.** One MD5 pass per upload. An object of over 2 MiB takes a second temporary file in a run. The speed was not measured.
