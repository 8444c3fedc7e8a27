# GS17: slow reads take a node past 2 GiB while its memory budget shows 0

**Found by** an independent tester of tenants and custody, a model.

**Symptom.** 1,100 slow reads of a record of 250 KB, whose JSON had 1.5 MB, took a node from 95 to 2,052 MiB. None was charged or refused. The kill by the kernel is inferred.

**Cause.** A record is charged by its stored size, and not at all up to 256 KiB. Its JSON can be six times as large, and stays in memory until the client has read it. List and feed pages have the same exemption.

**Fix.** A record or page is charged with the memory that waits for the client: the encoded JSON, or for a streamed one its decoded steps and largest chunk. Only 32 KiB are exempt. Up to 256 KiB the charge goes to the
share of small downloads, so that large records cannot block ordinary ones. A list page over 1 MiB is streamed, and a stream is flushed after each party, because one summary can hold 100 names of 1 MB.

**Test.** `TestResponseThatWaitsForItsClientIsChargedToTheMemoryBudget`, `TestLargeListPageIsChargedAndStreamed`. In the tester's script the node admits 153 of 1,600 reads, and has 823 MiB.

**Cost.** A tenant that has used up its share gets 429 for responses from 32 KiB on, instead of 256 KiB.
