# A strict repeat at the other site

**Problem.** With `Serafin-Tried-Other-Site: true`, a takeover frees the key. But a site that is cut off must accept creates, so the first site may have the envelope
too (AV3, TN3, TR2). No rule gives both one envelope and an answer during the outage.

| Option | Result |
| --- | --- |
| Always wait for the first site | Each create in flight at a site's failure would fail for the whole outage. |
| `RestrictToSite`, the earlier advice | No duplicate, but all creates fail during the outage, not only those in flight. |
| The value `strict` | Chosen. The caller decides, and only creates with an unknown outcome wait. |

**Rule.** One flag of the operation skips the case of `resolveKeyInDoubt` that trusts a takeover. The site then records a denial, as it does before a takeover, so later
repeats without the header wait too. A leader of `04f48ff` would ignore the flag, so a node answers 503 until cluster version 5.

**Limits.** The Go client remembers an unknown attempt only in memory. A program that restarts needs `StrictAlways`. `--strict-repeat` uses that mode, because a command is repeated by a new process; a first version that covered only the attempts of one run would have missed its main use.

**Tests.** `TestStrictRepeatAfterATakeoverMakesOneEnvelope` runs the schedule of AV3 in the simulation. `TestStrictRepeatWaitsForAnIsolatedSite` loses the responses of an isolated site to a create and a bulk send.
