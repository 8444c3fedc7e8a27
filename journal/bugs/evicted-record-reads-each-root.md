# GV3: the record of an evicted envelope answered 503 for good, or was silent for seconds

**Found by** an independent tester of the archive, a model.

**Symptom.** With 50 ms per request to the store, an envelope of 400 files always got 503, and one of 128 MiB took 7 s. With a stalled store, five files gave 503 although the peer had them.

**Cause.** Each read sent one request per root and MiB, four at a time, and each repeat started from zero.

**Fix.** One request streams all needed roots. The check outlives its request, which answers 503 after 3 s, and concurrent requests share it. As for a hot file, a check that took over 1 s is reused for a minute. A stalled store costs 2 s once, and the files then come from the peer.

**Tests.** `TestRecordOfAnEvictedEnvelopeTakesOneRequestToTheStore`.

**The finder's script.** 10 of 10 reads get 200 and none is silent, also with the large file and with the stalled store.

**Cost.** The first read of a record whose files take over 3 s to read gets 503.
