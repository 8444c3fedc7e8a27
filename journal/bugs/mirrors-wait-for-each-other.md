# CI13: both mirrors of a shard waited for each other

**Found by** a search of the simulation with frequent pauses, in one of about 21,000 runs: "site a has not mirrored the peer's log" 25 s after the last fault.

**Cause.** Both sites appended a create with the same key. Site b then detached while no request waited, so it did not mark its create as kept, and took over.
Site a's mirror waited at b's create until b confirmed a's. Site b's mirror waited at a's create until a confirmed the `Takeover`, which follows b's create. The shard never replicated again.

**Fix.** A confirmation with a `Takeover` after the create decides it: the origin has detached, and can no longer withdraw it. The rule belongs to cluster version 2, which is unreleased.

**Test.** `TestConflictingCreatesAreDecidedAfterATakeoverBySiteB` fails without the fix. The failed run reaches the same takeover with the fix, and passes.

**Cost.** None known.
