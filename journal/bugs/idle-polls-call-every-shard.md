# GT6: the idle long polls of many tenants saturate the cluster

**Found by** an independent tester of load and limits, a model.

**Symptom.** 1,000 tenants without envelopes held one poll each, on 256 shards. The nodes used 2.8 of 3 cores, and over half of the polls got 429 or 503. 1,000 polls of one tenant took 0.57 cores.

**Cause.** A node holds one watch per tenant and shard. Each ends after 10 s, and is followed by a read and a new watch: about 50,000 calls per second while nothing happens.

**Open.** No fix has been tried. Planned rule: One watch per pair of nodes, whose reply names the tenants with new events, and no read after a watch that has only timed out.

**Test**, expected to fail. `TestIdleLongPollsCauseNoCallPerShard` counts about 1,000 additional messages in 22 s for 12 polls on 16 shards.
