# QH3: forwarded rows of a strict client got two envelopes

**Found by** a model, by reading the fix of [PF3](forwarded-row-repeats-without-strict.md). Another model reproduced it in virtual time.

**Symptom.** A client with `StrictAfterUnknownOutcome` continued a bulk send at site b, whose row 0 was from site a. Site a was isolated, and the response was lost.
After the takeover, 64 of 2,000 rows had a second envelope. That mode must rule out duplicates.

**Cause.** Site b had forwarded the rows, and site a [kept them](forwarded-create-is-kept.md). The client knew of no attempt at site a, so nothing told site b to be strict.
The rows of the first attempt were still waiting at the takeover, which freed their keys.

**Fix.** In that mode the client sends `Serafin-Strict-Forwarding: true` with every create. A site commits the denial of a key before it forwards the create, and keeps that row after a takeover.
With the header, the request is strict for each key that has such a row. No replicated rule has changed, and release 0.3 ignores the header and the new field of the operation.

**Tests.** `TestStrictRepeatAfterALostResponseWaitsOnlyForForwardedRows` fails without the fix.

**Cost.** Such a client waits until the other site answers for the keys that this site has denied, even if it has not forwarded them.

**Limit.** By reading, a returning site forwards the repeat of its own abandoned create without a denial. A duplicate then also needs a takeover in the other direction.

**What failed.** Applying the rule only to repeats, by the `;strict` of `Serafin-Tried-Site`: the first attempt had already made the 64 duplicates.

**Rejected on paper.** A client that names both sites after each unknown outcome: one lost response at the surviving site would block a new key for the whole outage.
