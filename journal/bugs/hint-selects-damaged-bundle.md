# GV17: `?envelope=` turned a download into 503

**Found by** an independent tester of the archive, a model.

**Symptom.** Two envelopes listed one evicted file, and the hinted one's bundle was lost. Without the hint the download succeeded. The repair, which passes the same hint, failed too.

**Cause.** A hinted location ended the search even if it was marked as damaged.

**Fix.** A damaged location counts as a miss, and is used only if the search finds no intact one.

**Tests.** `TestHintOfADamagedBundleFindsAnIntactOne`.

**The finder's script.** 6 of 6 downloads get 200, with and without the hint.

**Cost.** None.
