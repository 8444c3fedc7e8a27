# CI10: the checker reported a duplicate that the protocol allows

**Found by** a model that ran the fault tests on an overloaded machine, in 1 of 20 runs with cuts.

**Symptom.** `one_envelope_per_key` failed. One key went to both sites, with `Serafin-Tried-Other-Site` only at site a. Both requests were still in flight
1.1 s later, when site a was cut from site b and the witness. Site a answered 201 after another 0.8 s, and site b after 1.2 s, both `single_site`.

**Cause.** The check was too strict. Site a could not take over, so the code lets it create such a key only after site b has committed a [denial](../../docs/protocol.md#denials).
Its `Detach` then keeps the create. Site b's `Takeover` ends the denial, and site b creates the key too. Both steps follow the rule, and the
[API's manual](../../docs/api.md#repeating-a-create-at-the-other-site) names this case. The check allowed only a takeover by the site that was told of the other attempt.
This sequence is inferred from the code and the history's times; the history does not record denials.

**Fix.** The check also allows the duplicate if the other site can have taken over, and an attempt with the header was in flight before the key's first receipt
while the sites may have been connected. The server is unchanged.

**Cost.** In that case the checker cannot tell whether a denial was really committed. `TestKeyInDoubtIsDeniedAndCreatedAtTheOtherSite` tests the denial.

**Test.** `TestTakeoverOfTheReportingSiteExcusesADuplicateOnlyAfterAPossibleDenial` fails without the fix, and requires a violation if either the denial or the takeover is impossible.
The saved history now has no violation.
