# K34: a purge in flight at an outage makes its envelope answer 503 (open, narrowed)

**Found by** a review, a model.

**How it shows.** The home appends a purge, and the other site vanishes before it confirms. Every request for that envelope answers 503 until the site returns or is [declared destroyed](undecided-purge-after-declaration.md).

**Partial fix.** The home appended every purge that arrived in the 1.3 to 2.3 s before its verdict on an outage. It now appends one only after the other site has answered a probe that followed the request.
A purge that arrives after the outage has begun gets 503 and leaves its envelope readable. This only delays an append, so it needs no cluster version. It costs one round trip per purge.

**Backups.** Such an envelope also kept every backup incomplete for the whole outage. A run now asks for its steps in spite of the purge, stores them, and keeps the envelope pending until a later run finds the tombstone.
Storing the tombstone at once was rejected: it stays for good, so a restore would lose an envelope that the other site keeps if the home is destroyed. A run of release 0.3 does not ask, because it would miss the tombstone.
`TestBackupIsCompleteAfterOutageInterruptsPurge` shows it, and `TestWipedSitesAreRestoredFromBackupThatFollowedFailovers` no longer excuses an incomplete run.

**What remains.** The outage begins between the answer to that probe and the confirmation. That is one round trip, or longer while the other site's mirror waits for a file.

**Why one site must answer 503.** The home cannot distinguish two runs in which the other site is cut from it and from the witness, but still has clients.

1. The purge arrived, and the other site answers 410. A 200 at the home would show a purged envelope again.
2. The purge did not arrive, and the other site answers 200. After a 410 at the home, that 200 shows a purged envelope again.

More phases only move the window: some message is the last one before a site answers 410, and its sender cannot know whether it arrived.
The alternative is that each read of a terminal envelope needs the peer or the witness. An isolated site would then refuse all its completed envelopes instead of one that its tenant asked to delete.

**A design that was not built.** The other site could hold an ingested purge as prepared, and answer 503 until the home commits it. A home with a grant would abort it, and a takeover would commit it.
The 503 would move to the site without a grant, or in a link cut to the one that is not the home. But a home on old disks could abort a purge that it had committed, and the recovery model has no purges to check that.

A second model worked out a variant: a logged intent, after which the other site reads the envelope as it does an open one, so that a home with a grant could answer 410. It was not built either.
If that home is then destroyed, the other site must either serve the envelope again, or purge it for an intent that may be stale. And repeats, session reads and lists all bypass the check of freshness for a terminal envelope.

**Tests.** `TestEnvelopeIsAnsweredAfterOutageInterruptsItsPurge` fails without the probe. `TestEnvelopeIsAnsweredAfterOutageFollowsTheAppendOfItsPurge` shows the remaining 503, and is expected to fail.
In the model `sites`, the mutation `read-ignores-tentative-purge` answers 200 and `purge-single-site` answers 410. Each violates invariant 4.
