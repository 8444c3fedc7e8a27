# K34: a purge in flight at an outage makes its envelope answer 503 (not fixable)

**Found by** a review, a model.

**How it shows.** The home appends a purge, and the other site vanishes before it confirms. Every request for that envelope answers 503 until the site returns or is declared destroyed.

**Why 503 is the only right answer.** The home cannot distinguish two runs in which the other site is cut from it and from the witness, but still has clients.

1. The purge arrived, and the other site answers 410. A 200 at the home would show a purged envelope again.
2. The purge did not arrive, and the other site answers 200. After a 410 at the home, that 200 shows a purged envelope again.

More phases only move the window: some message is the last one before a site answers 410, and its sender cannot know whether it arrived. A grant or a takeover
does not help, because a site reads terminal envelopes without the witness.

The alternative is that each read of a terminal envelope needs the peer or the witness. An isolated site would then refuse all its completed envelopes instead of one that its tenant asked to delete.

**Tests.** In the model `sites`, the mutation `read-ignores-tentative-purge` answers 200 and `purge-single-site` answers 410. Each violates invariant 4.
`TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge` shows the 503, and is expected to fail.
