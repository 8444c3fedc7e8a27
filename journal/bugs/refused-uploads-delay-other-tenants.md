# GS21: one tenant's refused uploads delayed another's

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** Under a flood of refused `PUT`s, another tenant's upload of a listed file took 2.7 s, or got 503.

**Cause.** Each refusal searched all shards in one of two slots, outside the throttle.

**Fix.** These searches are batched and charged to the tenant, as those of downloads are. The script's median is now 0.15 s.

**Tests.** `TestRefusedUploadsDelayNoOtherTenant`. The finder's script passes.
