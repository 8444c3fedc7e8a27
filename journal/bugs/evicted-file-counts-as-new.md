# GH5: the upload of an evicted file answered 201

**Found by** an independent tester of histories, a model.

**Symptom.** A file that the site had just served got 201, "The file is new".

**Cause.** The answer came from the hot copies alone.

**Fix.** At a site with an archive, the upload of a file without hot copies also searches the locators, while its copy crosses the link. Only the status code uses the result.

**Tests.** `TestUploadOfAnEvictedFileIsNotNew`.

**The finder's script.** The upload answers 200.

**Cost.** A batched call to each node per separate upload of a new file. While a shard elects a leader, the upload waits for up to 750 ms and may answer 201. The first version also [waited for slow nodes](archive-search-delays-uploads.md).
