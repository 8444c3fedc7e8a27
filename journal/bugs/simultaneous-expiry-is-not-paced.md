# GT3: the expiry of a bulk send's rows stalls all signers

**Found by** an independent tester of load and limits, a model.

**Symptom.** When 50,000 rows on 256 shards expired together, another tenant got 503 after 3.8 s on three cores, and waited 2.5 s on six. Its usual maximum was 0.04 s.

**Cause.** Each leader starts 128 expiries at a time by itself, outside admission and the background budget. The creation and the void of the same rows are paced.

**Fix.** The leaders of a node take their expiries in turn from one window of 128 rows, the size with which a bulk send starts. A long history costs one more row per 4 KiB.
A batch leaves the window after 0.5 s, so a shard in an outage blocks no other. The delay is safe, because a late action causes the expire step itself.

**Test.** `TestSimultaneousExpiriesArePacedLikeTheirBulkSend`, `TestSharedWindowIsGrantedInTurn`. In the tester's script the other tenant's longest request takes 0.18 s.

**Cost.** A node expires at most 128 envelopes per round trip, so after a large expiry reads show `sent` for some seconds.
