# AV3: a paused site ran creates that their clients had repeated at the other site

**Found by** an independent tester of the Go client and the CLI, a model, on `58715a1`.

**How it showed.** Site a was paused. Eight `serafin send` commands waited there, and succeeded at site b after the takeover. The link was cut, and site a resumed with the witness in reach.
The eight commands made 16 envelopes. The Go client's page allowed that only for a site that is also cut off from the witness.

**Cause.** The resumed nodes ran the requests in their sockets, although the senders had closed the connections. A site that detaches keeps each create for which a request waits, since it must accept new keys in a cut.

**Fix.** Just before a node submits a create or bulk send with a key, it asks the kernel whether the client is still there. It answers 503 if the client has reset the stream, or has closed the connection and sent nothing for 0.5 s.

**Tests.** `TestCreateWhoseClientLeftDuringAPauseIsNotApplied`.

**Cost.** One more system call per create. A client that half-closes its connection gets 503 if its request waits for 0.5 s.

## Creates that had reached their shard

**How it showed.** The same tester saw 66 duplicate rows of one `SendBulk` after a cut and, 1 s later, a pause. A script repeated that on processes: a bulk send of 20,000 rows and 8 creates
at site a, a cut, a pause of 2.5 or 6 s that began 0.1 to 0.9 s later, and repeats at site b with `Serafin-Tried-Other-Site`. All five rounds duplicated 96 to 704 rows and 7 or 8 creates.

**Cause.** The `Detach` of the resumed site kept all unconfirmed creates if any create was waiting, even a new one. A create that still waited for a lease was appended after the `Detach`. The site did not know of the takeover, although the witness did.

**Fix.** Before a `Detach` keeps creates, the leader reads the shard's grants at the witness, with the query of a cold start. If the peer has a takeover that the mirror lacks, the `Detach` abandons its creates, and the waiting ones get 503.
Creates are parked during the query. No replicated rule or format has changed: the model already lets any `Detach` abandon its creates.

With the fix the five rounds made no duplicate, and the resumed site accepted 30 new keys in each cut. In a round without the pause, all 8 creates in flight succeeded. The simulation passed 2,500 more seeds.

**Tests.** `TestCreateInProgressAtAPausedSiteMakesOneEnvelopeInACut` and `TestResumedSiteAbandonsAppendedCreateAndAcceptsNewKeys` fail without the query.
`TestCreatesInFlightAtACutSucceedWhateverTheWitnessDoes` covers the plain cut. All three are simulations; only the script ran the pause on processes.

**Cost.** A shard with a waiting create detaches one round trip to the witness later, or up to 1 s later if the witness fails at that moment. A witness that is already silent is not asked.
At a site that was taken over, a new key that waits at the `Detach` gets one 503.

**Rejected.** A site could abandon its creates after any pause that it has measured. A starved machine would then refuse creates in flight at a plain cut until it heals.

## A pause after the query

This entry argued that no fix exists, because the origin can be paused after any decision to keep. A model that had not written the argument checked it. It fails while the witness answers:
the grant of a `Detach` excludes every later takeover, so a decision that rests on the grant cannot become outdated. It also covers the site whose mirror is still open from an earlier outage.

**Fix.** The leader that proposes a `Detach` which keeps creates answers no create, reports no kept position and ingests nothing until the witness has answered its request for the grant.
If a takeover bars the grant, it abandons the creates by a second command, which nobody can tell from a `Detach` that did so. That command needs cluster version 6. The scenario `keep-check` of the model `sites` covers it.

**Cost.** The creates in flight at a cut are answered one more round trip to the witness later.

**Test.** `TestCreateAtASitePausedAsItDetachesMakesOneEnvelope` pauses the site at nine times from its verdict to its grant, and heals the link before or after it resumes.

## What remains

A key still makes two envelopes, which the feed [reports](duplicate-unreported-after-site-change.md), in these cases:

| Case | Why |
| --- | --- |
| The first site reaches neither the other site nor a witness that knows of the takeover. | It sees the same as in a cut while the witness is down. There the other site cannot take over and refuses the repeat, so the first must accept it. A measured pause is no evidence, because that cut can follow a pause too. The second site sees the same as after the loss of the first, and must accept unless the repeat is `strict`. `TestCreateAtAPausedSiteMakesOneEnvelopeWithoutTheWitness` is expected to fail. |
| The request reaches its shard only after the `Detach`, as through a proxy that keeps its connection open. | It looks like a new key, which a site in a cut must accept. |
| The site's mirror is still open, and the new takeover is [doubtful](ingested-takeover-abandons-creates.md). | The witness's answer equals that for an earlier one, after which the creates must be accepted. |
| The site is paused between the query and the grant, and the shard then changes its leader. | The new leader cannot know whether the old one has answered. A replicated state "undecided" would close this. It was not built, because an old disk could then void an acknowledged create. |

## TN3: a witness that has lost its disk

**Found by** an independent tester of that fix, a model, on `99ab8b3`. Site b took over and accepted the repeats, and was killed. The witness was wiped or restored, and site a resumed. In 4 of 4 rounds, 7 to 12 of 12 keys got two envelopes.

**Cause.** No running process knows of the takeover, so this is the case of a silent witness. `TestCreateAtAPausedSiteMakesOneEnvelopeAfterTheWitnessLostItsDisk` is expected to fail.

**Not fixable** without refusing the creates in flight at every plain cut in which the witness has no state. Those must be accepted.
A model that had not written this argument checked it, and it holds: no process that site a reaches differs from a run without the takeover, and in that run site b refuses the repeats.
