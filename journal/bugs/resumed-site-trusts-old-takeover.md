# PA2: a resumed site created keys in doubt under its old takeover

**Found by** an independent tester who checked histories, a model, on `2686d452`.

**How it showed.** Site a was killed, and site b took over and was paused. Site a started and accepted 12 creates. Site b resumed, and got their repeats with `Serafin-Tried-Other-Site: true`.
All 12 keys made two envelopes, although no link was cut and the witness ran. Release 0.3 does the same.

**Cause.** A takeover frees a key in doubt until the peer returns. Only a report of the peer's shard showed a return, so the decision described the time before the pause.

**Fix.** Such a create waits for a call that starts after its arrival. If the peer's site is gone, the witness must still find it gone. Otherwise the peer's group must answer that it is empty, halted,
or unconfirmed and not detached. Any other result parks the create until the peer reports or the request times out. No replicated rule has changed, and a witness of release 0.3 counts as finding the site gone.

**Tests.** `TestResumedSiteCreatesNoKeyInDoubtUnderItsOldTakeover` and `TestTakeoverFreesNoKeyWhileThePeerRunsAgain` fail without the fix. `absence_check_test.go` has the rules. The finder's script passes, also with late repeats.

**Cost.** After a takeover, a marked repeat or an import takes one more round trip to the witness, which was not timed. It gets 503 `key_in_doubt` while the witness hears the other site behind a cut link,
as in a cut without a takeover. It also waits for up to 2.5 s after the witness has started or has heard neither site. New keys are unaffected.

**Rejected on paper.** Committing the return that the witness has reported, or a denial: if that site then died again, its keys would wait until it is declared destroyed.

## What remains

| Case | Why |
| --- | --- |
| The resumed site reaches neither the peer nor the witness, or the witness was paused too. | It sees the same as after the loss of both, when repeats must succeed. |
| The peer returned, accepted the key and failed again, all unseen by this site. | The witness does not record a return. `strict` covers this case. |

## Other uses of an absent peer

By reading, the other uses only refuse or delay a request, or do what a site in a cut may do: accept an unmarked key, answer `single_site`, and restore an unacknowledged create.
A resumed site does those until the peer's shard reports. The witness hears the peer in a cut too, so its answer cannot decide them.
