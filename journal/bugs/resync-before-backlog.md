# K30: a site's return stops signing for 6 to 12 s

**Found by** an earlier measurement, by a model.

**How it showed.** A site that was owed 800 records of 40 KB at 50 Mbit/s stopped signing at both sites when it returned.

**Cause.** A shard attached with up to 1,024 entries unsent, whatever their size, and live steps waited behind them.

**Fix.** It attaches only when nothing is unsent. site-return.md has that earlier change, its measurements and its cost.

**Tests.** `TestBacklogOfFewLargeRecordsIsPaced`, and the new `TestBothSitesSignDuringRecordCatchUp`, which fails on 05315de. There was no script.
