# GS16: over HTTP/2, a `DELETE` of a hold without the optional header got 400

**Found by** an independent tester of holds and quotas, a model.

**Symptom.** The answer said that `Serafin-Holds-Revision` is empty, and the hold stayed.

**Cause.** The handler compared the header with nil, and the HTTP/2 exchange returns an empty slice for an absent one.

**Fix.** It counts the headers, as the other handlers do.

**Tests.** `TestReleaseNeedsNoRevisionHeaderOverEitherProtocol`. It fails without the fix. The finder's script passes.

**Cost.** None.
