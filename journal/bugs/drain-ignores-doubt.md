# PH3: `site drain` moves clients to a site whose shards are in doubt

**Found by** a review, a model.

**Symptom.** Two nodes of site b had lost power without the witness, so its shard was unconfirmed. `site drain a` failed after 15 s, but left site a draining, which sends its clients to site b.

**Cause.** The check before the change of mode counted only shards without a leader, and file groups without a quorum.

**Fix.** It also postpones the drain if a shard is unsettled at the other site and has no doubt at this one.

**Not changed.** A doubt that both sites share, as after the power loss of a lone site, does not stop a drain: its envelopes answer 503 with or without it.
Refusing for every unsettled shard was tried, and refused the drain in two stages of `TestDoubtOfRestoredMachinesOutlastsLaterFaults`, in which the draining site is in doubt too.

**Test.** `TestDrainMovesNoTrafficToSiteWithShardsInDoubt` fails without it.

**Cost.** One more query of the site for each drain.
