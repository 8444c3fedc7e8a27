# TW3: rows in flight at a link cut are refused at both sites

**Found by** an independent tester of the fixes to bulk sends, a model, on `d4f6612`.

**How it showed.** A send of 12,000 rows began at site b and was resumed at site a, and the link was cut during that call. In 1 of 3 rounds, 384 rows got 503 `key_in_doubt` at both sites,
although no request had `Serafin-Tried-Other-Site`. The send finished after the cut, without loss or duplicates. This breaks the guarantee that a running site accepts repeats of creates in flight at a cut.

**Cause.** Row 0 is from site b, so the other rows are [in doubt](../../docs/protocol.md#denials) at site a. Site a denies each key and asks site b, which denies it too. Only that reply lets site a override its own denial.
If the cut drops it, each site holds a denial and waits for the other. The simulation confirms this sequence. The denials of the tester's cluster were not inspected.

A sweep in the simulation cut the link at 12 times, 7.5 ms apart, with 10 seeds each and a round trip of 30 ms. Bulk rows and single creates gave the same counts.

| First request | Runs of 120 in which both sites refused the key 1 min into the cut |
| --- | --- |
| At site a, key in doubt | 21, all with a cut 7.5 to 22.5 ms after the request |
| At site b, key in doubt | 0 |
| At either site, key not in doubt | 0 |

**Fix.** Site a forwards a create in doubt, as site b always did, so only one site holds a denial. It asks for site b's denial only if that site has returned the create, is draining, or may hold abandoned creates. Nodes of release 0.3 serve such a forwarded create too.

| Rejected option | Reason |
| --- | --- |
| One site ignores its denial in a cut | Unsafe. Site a cannot tell a lost reply from a lost lookup, after which site b creates the key. Site b cannot tell a lost reply from a delivered one, after which site a creates it. |
| The witness assigns such keys to one site | It needs new state at the witness and the sites, and does not help while the witness is down. |

**What remains.** Both sites refuse a key in a cut if each was told that the other may have it, or if the cut drops the reply in one of the three cases above. While site b has no grant, as without the witness, they also refuse a create in flight that site a has [forwarded](forwarded-create-is-kept.md). Release 0.3 refused those with the witness too. `TestRowForwardedToSiteBIsAcceptedInACutWithoutTheWitness` is expected to fail.

**Cost.** Such a create, and each row of a send that began at site b, now has its home at site b.

**Tests.** `TestRowIsAcceptedInACutThatDropsTheDenialReply` is now the sweep, since its earlier form waited for a denial that site b no longer makes. `TestKeyThatBothSitesHaveDeniedIsCreatedOnceTheyMeet`, `TestKeyInDoubtIsDeniedAndCreatedAtTheOtherSite`.
