# PA2: a resumed site created keys in doubt under its old takeover

**Found by** an independent tester who checked histories, a model, on `2686d452`.

**How it showed.** Site a was killed, and site b took over and was paused. Site a started and accepted 12 creates. Site b resumed, and got their repeats with `Serafin-Tried-Other-Site: true`.
All 12 keys made two envelopes, although no link was cut and the witness ran. Release 0.3 does the same.

**Cause.** A takeover frees a key in doubt until the peer returns. Only a report of the peer's shard showed a return, so the decision described the time before the pause.

**Fix.** Such a create waits for a call that starts after its arrival. If the peer's site is gone, the witness must still find it gone ([PT1](resumed-site-trusts-old-witness-silence.md) covers a silent witness). Otherwise the peer's group must answer that it is empty, halted,
or unconfirmed and not detached. Any other result parks the create until the peer reports or the request times out. No replicated rule has changed, and a witness of release 0.3 counts as finding the site gone.

**Tests.** `TestResumedSiteCreatesNoKeyInDoubtUnderItsOldTakeover` and `TestTakeoverFreesNoKeyWhileThePeerRunsAgain` fail without the fix. `absence_check_test.go` has the rules. The finder's script passes, also with late repeats.

**Cost.** After a takeover, a marked repeat or an import takes one more round trip to the witness, which was not timed. It gets 503 `key_in_doubt` while the witness hears the other site behind a cut link,
as in a cut without a takeover. It also waits for up to 2.5 s after the witness has started or has heard neither site. New keys are unaffected.

PT4, which an independent tester of the fixes found, is a further cost. While a lost site is back only in part, a shard without a leader there answers no probe, so its marked repeats and imports get 503 `key_in_doubt`.
Release 0.3 answers `single_site`. With three of five nodes back, that lasted until the site fenced itself after 30 s. By reading, it lasts until a machine returns or the operator fences the site if at most a tenth of the shards lack a leader.
The refusal stays: that group may have accepted the key before it lost its leader, and its silence does not show otherwise.

**Rejected on paper.** Committing the return that the witness has reported, or a denial: if that site then died again, its keys would wait until it is declared destroyed.

## What remains

| Case | Why |
| --- | --- |
| The resumed site reaches neither the peer nor the witness, or the witness was paused too. | It sees the same as after the loss of both, when repeats must succeed. |
| The peer returned, accepted the key and failed again, all unseen by this site. | The witness does not record a return. A record would not help: the second failure must free the keys in flight, as a first one after a cut does. The API allows this duplicate. `TestOnlyAStrictRepeatWaitsForASiteThatReturnedUnseen` shows that the feed reports it, and that `strict` prevents it. |

## Other uses of an absent peer

By reading, the other uses only refuse or delay a request, or do what a site in a cut may do: accept an unmarked key, answer `single_site`, and restore an unacknowledged create.
A resumed site does those until the peer's shard reports. The witness hears the peer in a cut too, so its answer cannot decide them.
