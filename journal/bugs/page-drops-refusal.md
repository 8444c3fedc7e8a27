# GP1: The status page shows a 503 as no answer

**Found by** a review of the status page, by a model.

**Symptom.** A node that waited for the key changes was shown as "does not answer".

**Cause.** `refreshReport` read the detail only of 401 and 403.

**Fix.** The page shows the detail of any problem response, as text.

**Tests.** `TestPageShowsTheDetailOfARefusal`. There is no script.

**Cost.** None.
