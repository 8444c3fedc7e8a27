# GH1, GK1: a create that got `not_applied` took effect

**Found by** two independent testers, of recorded histories and of records, both models.

**Symptom.** In a link cut, site b answered creates with `Serafin-Tried-Other-Site` with 503 `key_in_doubt` and `"not_applied": true`. Up to half of them existed after the cut.

**Cause.** Site b forwards such a create to site a, which keeps it. The member meant "not at this site" in the code and in OpenAPI, and "not at all" in the manual.
The history checker dropped the member from every `key_in_doubt`, and so hid the difference.

**Fix.** `not_applied` is omitted once a forwarded copy may be applied. Such an answer has `not_applied_here` instead, which the Go client needs: without it, the client reports site b as tried, and site a refuses the key for the whole cut.
The checker has lost its exception.

**Scripts.** With the fix every refusal in both scripts is a forwarded one, so one ends in its setup, and the other passes with no `not_applied` at all. An adapted copy also collects `not_applied_here`,
requires that some refused creates exist, and fails if one of those had `not_applied`. It passes, and fails on release 0.3, as do [independent copies](../reproductions-on-release-0.4.md) of both.

**Cost.** A Go client of release 0.3 does not know the new member, so its repeat of such a create at site a waits for the end of the cut unless site a has the envelope.

**Test.** `TestForwardedCreateThatTakesEffectIsNeverCalledNotApplied`.
