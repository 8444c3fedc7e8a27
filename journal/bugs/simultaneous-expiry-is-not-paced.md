# GT3: the expiry of a bulk send's rows stalls all signers

**Found by** an independent tester of load and limits, a model.

**Symptom.** When 50,000 rows on 256 shards expired together, another tenant got 503 after 3.8 s on three cores, and waited 2.5 s on six. Its usual maximum was 0.04 s.

**Cause.** Each leader starts 128 expiries at a time by itself, outside admission and the background budget. The creation and the void of the same rows are paced.

**Open.** No fix has been tried. Planned rule: Take expiries from one budget per node. That is safe, because a late action causes the expire step itself.

**Test**, expected to fail. `TestSimultaneousExpiriesArePacedLikeTheirBulkSend` caps a site's network in virtual time. Another tenant waits 0.24 s during the send of 3,000 rows, and 1.6 s during their expiry.
