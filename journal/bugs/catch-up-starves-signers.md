# GT10: a site's return makes signers wait for 8 s

**Found by** an independent tester of load and limits, a model.

**Symptom.** After an outage of 20 s, with 30 actions/s of 400 KB on a link of 100 Mbit/s, requests waited up to 7.8 s, against 0.3 s before it.

**Cause.** That of [SR1](../return-at-peak.md): the owed files compete with the live ones, and some cross twice.

**Open.** No fix has been tried. Planned rule: The backlog yields to any delay of live requests.

**Test**, expected to fail. `TestCatchUpDoesNotStarveLiveRequests` caps the returning site's network in virtual time. The longest wait rose from 0.3 or 0.4 s to between 2.6 and 3.4 s in five runs.
