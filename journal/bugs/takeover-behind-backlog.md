# N49: one stall during a catch-up fails every create until the backlog ends

**Found by** an independent tester of the record channel, a model.

**How it showed.** After a pause of 2 s, 123 of 168 requests at the returned site got 503, the last 50 s later.

**Cause.** The peer appended a second `Takeover` behind its backlog. No confirmation counts before that is ingested, but the site stayed attached and took itself for the home.

**Fix.** A shard that learns of such a `Takeover` detaches, so that new envelopes are private and go by express copy. Its `Detach` abandons unconfirmed creates, whose
keys the `Takeover` has freed. It forwards requests for older envelopes; the peer still decides whether it is their home.

**Safety.** No rule of `crosssite` changed, and the model already lets a site detach at any time. Besides the default search, I ran 1,500 seeds of the simulation on a
throwaway build in which every pending `Takeover` triggers the new paths. None failed.

**Test.** `TestSiteSignsWhileSecondTakeoverIsBehindBacklog` fails without the fix. In the tester's script 0 of 312 requests failed.
At a load average over 400, one run in 20 killed site b during its setup, and site a never got a grant. The logs suggest that b had not yet answered the new witness, so the setup now waits for that.

**Cost.** By the code, a create takes the extra round trip of a detached shard until the backlog ends, and a step that was appended just before the `Detach` gets 503 until then, also when it is repeated.
