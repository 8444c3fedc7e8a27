# GX11: a failed `backup init` could not be repeated

**Found by** an independent tester of object stores and other outside systems, a model.

**Symptom.** The store applied the write of `repository.json`, and a gateway answered 504. The command deleted its key file, and the repeat found that "the location is not empty".

**Cause.** Any error counted as proof that nothing was written.

**Fix.** The key is first written to `KEY_FILE.pending`, which stays after an unknown outcome. A repeat takes it, and accepts a location that is empty or has only a descriptor of that key. The key file is written last. For a descriptor whose key is lost, as release 0.3 left it, the error says that the location has no backup, and which object to delete. An [adapted copy](../reproductions-on-release-0.4.md) of the finder's script passes.

**Rejected on paper.** Keeping the key file itself: a repeat could not tell it from the key of a repository whose volume is unmounted.

**Tests.** `TestFailedInitCanBeRepeated`.

**Cost.** None.
