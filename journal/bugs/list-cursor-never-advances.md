# HA1: a list of large envelopes never advanced in a site of over 16 nodes

**Found by** an independent tester that checked recorded histories, a model.

**Symptom.** On 2 x 24 nodes, every page of 1,100 envelopes with 100 parties each was empty, and returned its own cursor. Their bulk send could not be voided.

**Cause.** A list stopped reading at 8 MiB, and assumed that it had read every shard once by then. A survey omits the shards that exceed 512 KiB per node, and over 16 nodes it alone reaches the limit.
The page ends at the position of the least read shard, which was its start.

**Fix.** Past the limit, the list still reads the shards that it has not read at all. Trimming bounds its memory as before. The script lists and voids all 1,100.

**Cost.** One more round of calls for such a page.

**Test.** `TestListAdvancesIfAnOversizedSurveyOmitsAShard`.
