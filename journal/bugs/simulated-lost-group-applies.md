# EK1: a simulated process applied an entry after its group was lost

**Found by** a run of simulation seed 1924, which is outside CI's 300.

**How it showed.** At `757b1ef` the oracle dereferenced a nil header in `recordCreate`. Later commits give that seed another run, which passes.

**Cause.** The simulation was wrong, not the store. A process can pause inside `Apply` while simulated time goes on. Site a lost its group meanwhile.
The dead process then reported its create to the oracle, which read the header of the new, empty group.

**Fix.** A process discards what it has applied if its site has replaced the group. With that change seed 1924 passes at `757b1ef`.

**Test.** `TestOracleIgnoresACreateThatALostGroupApplies`.

**Cost.** None.
