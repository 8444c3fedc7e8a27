# JM3: the event `duplicate` is unknown to consumers of release 0.3

**Found by** an independent tester of the fix of [GH2](duplicate-unreported-after-site-change.md), a model.

**Symptom.** Release 0.3 documents a closed list of event types, and versions that rise by 1. A generated client rejects a page with the new type. The event also had no pending party, so a consumer that stores those emptied a signer's inbox. No upgrade page named it.

**Fix.** The event now has the pending parties of the envelope's previous event, beside its version and status, so it changes no stored state. The upgrade page tells operators to prepare their consumers.

**What remains.** A consumer that rejects unknown types, or a repeated version, still fails on it. Release 0.3 also promises `duplicate_of` to every chain, and a chain that has passed both creates can get it only in a further event, so both cannot hold.
A parameter to ask for the event would leave GH2 open for every existing consumer. Only a chain that changed site in an outage in which a key made two envelopes gets the event.

**Test.** `TestFeedReportsADuplicateToAConsumerThatChangesSite` compares the event with the create.
