# GF4: a pack with corrupt metadata was never repaired, and blocked every shard

**Found by** an independent tester of the file channel, a model.

**Symptom.** A flipped bit in the inode of a pack gave EBADMSG. None of its files was repaired, and the status was healthy. After the stop of a second node, a create that named one blocked the gates of all shards.

**Cause.** `isDamage` listed the errors of a copy, and knew only EIO and ENOENT. After any other error the copy stayed in the summaries, and a new write of the file failed while it verified the held copy.

**Fix.** The list is inverted: every errno marks the copy, except those of the process (EMFILE, ENFILE, ENOMEM, ENOBUFS, EAGAIN, EINTR). That is safe because a mark deletes nothing, and each later read tries the copy again.
The scan of a pack uses the same rule. A start also skips a pack that it cannot open, unless for its permissions, and indexes it once it is readable. Before, such a pack stopped each start that had to replay it.

**Rejected.** `atomicfile.IsDamage` accepts every error without an errno, such as a chunk index out of range, and lacks EACCES and ESTALE.

**Tests.** `TestWriteReplacesAnUnreadableCopy` and `TestStoreStartsWithAPackThatCannotBeOpened` fail without the fix. `TestExhaustedResourceMarksNoCopy` guards the other side. In the tester's script 10 of 10 files are repaired, and all 24 creates get 201 `two_site`.

**Cost.** A wrong mode of a pack now causes a repair of its files.
