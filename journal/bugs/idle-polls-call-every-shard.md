# GT6: the idle long polls of many tenants saturate the cluster

**Found by** an independent tester of load and limits, a model.

**Symptom.** 1,000 tenants without envelopes held one poll each, on 256 shards. The nodes used 2.8 of 3 cores, and over half of the polls got 429 or 503. 1,000 polls of one tenant took 0.57 cores.

**Cause.** A node holds one watch per tenant and shard. Each ends after 10 s, and is followed by a read and a new watch: about 50,000 calls per second while nothing happens.

**Fix.** From cluster version 6, a node has one *subscription* per shard, which holds the watches of all its tenants. One call adds new watches, at most every 100 ms, and one call waits for those that end.
A watch whose cursor has delivered everything needs no renewal and no read, and stays for the tenant's next poll. Any other watch still ends after 10 s.
After a failed call the node adds all watches again under a new id, and the leader compares each cursor with its rows. So neither a lost reply nor an election hides an event, or causes a read per tenant.

One watch per pair of nodes was the first plan. It cannot confirm each shard's leader, by which a poll learns that a shard has lost its quorum. So a node still makes one call per shard every 10 s.

**Test.** `TestIdleLongPollsCauseNoCallPerShard` now measures what the polls of a further tenant add, and bounds the calls per node. `TestIdleLongPollGetsItsEventAtOnceAfterAFault`.
With the tester's script on three cores of a busy machine, all polls get 200, the nodes use 1.6 cores, and the signers' median is 0.04 s. It failed once while other tests used the same cores.

**Cost.** A second event of one tenant and shard can arrive 100 ms later. Each new poll still reads every shard once, in one survey.
