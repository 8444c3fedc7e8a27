# GF2: an upload that was refused with 400 revived a purged file

**Found by** an independent tester of the file channel, a model.

**Symptom.** A slow PUT of 1.4 MiB of zeros under the hash of a deleted file got `hash_mismatch`. Both sites then served the file from a copy that had missed the delete. Such PUTs also restarted the grace period of any file.

**Cause.** A slow upload asks the peer site whether it already has the file, before its own hash is verified. That lookup was the one of a push, which pins and renews.

**Fix.** It now asks for the file's existence, which changes nothing. The push that follows the verification renews, as before. Release 0.3 answers that question too, so no cluster version is needed, but a sender of that release has the bug until it is upgraded.

**Tests.** `TestUploadWithAWrongHashDoesNotReviveAFile` fails without the fix. In the tester's script both sites answer 404, and a create 422.

**Cost.** At cluster version 4, and for a file without a proof, a repeated large upload crosses the link again.
