# AV4: time in the caller's callback counted as a stall of the node

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** Without any fault, `SendBulk` with `DisableRetries` and a callback of 100 ms per row failed after 129 of 1,000 results with "no bytes moved for 10s".

**Cause.** The watchdog counted only reads of the body as progress, and one read holds up to 64 KiB of results. A download into a slow writer had the same flaw.

**Fix.** For every response, the watchdog ignores the time from a read that returned bytes to the next read.

**Test.** `TestSlowCallbackIsNoStallOfTheNode`.

**Cost.** A node that fails during a callback is noticed only after that callback.
