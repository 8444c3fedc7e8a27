# JT2: a forwarded call has no limit in bytes

**Found by** reading, a model, and then shown by a test.

**Symptom.** Twelve actions of 100 KB went to their home in one call. The limit was 64 operations, or 64 MiB, and a small action of another tenant waits for all bytes of its call.

**Cause.** `sendForwards` split its queue by count only.

**Fix.** A call also ends at 256 KiB of requests, or of the records that it reads.

**Test.** `TestForwardedCallHasALimitInBytes`. The delay of another tenant was not measured on running nodes.

**Cost.** More calls for large requests.
