# Independent check of the speed work

A model that wrote none of the commits after `66852cb` recorded requests and answers under faults, and checked them against the promises. It had 30 minutes, so the runs are few and short.

## Promises

From the brief, [the API](../docs/api.md) and [the guarantees](../docs/guarantees.md):

- A `two_site` write and its files survive the loss of either site, and that receipt needs the other site's answer. A `single_site` write survives the loss of a machine.
- Downloads are exact. A referenced file stays at both sites, and a purged one goes.
- An envelope has one order and one seal. No default read goes backwards, and session reads and records in receipts respect their version.
- A repeat applies nothing. No action passes `expires_at`. Feeds and lists are complete, and tenants are isolated.
- Signing continues without a machine (two in a site of seven), the witness or a site. The sites return to `in_sync` unaided.

## Method

Besides `serafin check`, it used the Python recorder of the [earlier checks](independent-check-of-version-5.md), which shares no code with the project. That gained files of 300 KB to 2 MB,
signatures that extend the previous file, `?envelope=`, session reads and `Prefer: return=representation`. Each of its runs had 141 to 367 such files, of which 66 to 252 were extensions.

| Commit | Recorder | Nodes per site | Faults | Operations | Fault count | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `60d1e1f4` | `serafin check`, seeds 9101 to 9104 | by the seed | all | 237,972 | 176 | 0 |
| `60d1e1f4` | Python | 7 | two nodes killed, paused or without power | 11,929 | 14 | 0 |
| `60d1e1f4` | Python | 3 | 69 damaged copies of the file before a signature | 7,629 | 2 | 0 |
| `60d1e1f4` | Python | 3 | wiped sites, stopped nodes | 13,602 | 10 | 0 |
| `04f48ff` to `60d1e1f4` | Python | 7 | rolling upgrade with site kills, a cut and a wiped node | 7,295 | 21 | 0 |
| `3cacf6a9` | Python | 7 | slow, stopped or wiped nodes | 13,543 | 10 | 0; 7 timing warnings: a slow node counted as down |
| `3cacf6a9` | Python | 7 | power losses beside other outages; ended with `site recover` | 13,860 | 13 | 0; 10 timing warnings: 503 from recovering shards |
| `4d7f9933` | `serafin check`, seeds 9201 and 9202 | 3 | all | 93,390 | 64 | 0 |
| `4d7f9933` | Python | 7 | nodes, sites, link, witness and modes | 8,769 | 49 | 0 |
| `4d7f9933` | `serafin bench --retries --audit`: `signed` with and without `--random-nodes`, `bulk`, `random` | 7 | two kills, a pause, a cut | 796 actions | 4 | 0 |
| `1a497f8f` | `serafin check`, seeds 9102 and 9301 | 7 | all | 65,889 | 41 | 0; 13 requests were silent for up to 1.6 s without a fault |

A further script on `3cacf6a9` wiped a site and killed a node of the other during signatures with extended files. All 903 `two_site` steps and files of the four wipes that began in sync were exact at the survivor, as were 1,207 of four on `4d7f9933`.
A purged popular file never answered 200 after its site's first 404.

## CK1: a false `two_site` for a repeated upload

That script also repeated 24 uploads right after the wipe, and some got `two_site`. In a direct test 23 of 24 did, and 13 of 24 on `04f48ff`.
After its own transfer had failed, the upload fell back to `Push`, which trusts a confirmation of the last second (`peerPins`). The forwarded and the hedged crossing read the same cache on other nodes.
The client was told of two sites while one held the file. Nothing was lost. The random checks had not found it.

An upload, a forwarder and a relay now each drop the file's cached confirmation first. Removing the cache would add a round trip to steps that name a file just uploaded.

## CK2: the last owed files wait for a minute

Two rebuilds of seven nodes on `3cacf6a9` stalled, on a machine with more runnable threads than cores. One owed 5 files of 3 MB after 27 s and ended after 71 s. The other had not ended after 63 s.
Four on `4d7f9933`, which has no fix for it, took 6 to 9 s, and the only one on `04f48ff` 7 s. Seed 9102 owed 2 files for 51 s.
The checker's guess was the pacer's floor of 68 kB/s, at which 3 MB take the 44 s that were seen. But CI stalled too, and showed a bug: a partner that does not store a file passed the puller's prefix on to the replica.
With the fix, `1a497f8f`, four rebuilds took 18, 9, 11 and 6 s. Four had also passed without it, so the evidence for the fix is its unit test.
After the unfinished rebuild the script wiped the other site too, which is outside the guarantees. The status reported 2 lost files.

## Changed tests

| Test | Verdict |
| --- | --- |
| `TestOriginalDisksDoNotStandInForCopiesThatRanLater` | As strict on loss. Its creates have no key now, because a keyed create is refused there |
| `TestLiveWritesAvoidLateReplicasOnlyWhileTheyAreFew` | As strict: one exact list replaces another |
| `TestTwoFullNodesStopNoCreateWithoutTheWitness`, deleted | It was allowed to fail. Its successors are stricter, but expect a refusal at three nodes, where it expected a create |
| `TestLostWriteDoesNotKeepALinkCongested` | As strict from 64 KiB, below which the rule no longer applies |
| `TestCheckCommandRepeatsSeeds` | As strict: it omits only the new floods |
| `no_false_overload` | The version for load shedding was weaker: each excused 429 excused those of the next 3.25 s, without end. It was removed with the shedding. A flood excuses its tenant at all nodes, not only the flooded one |

## Not tried

- High rates: no run exceeded 120 tasks per second outside bursts and floods.
- The upgrade and the damaged copies on the last code.
- Full disks, overload, clock faults, a capped link, and the loss of unsynced writes.
- A review of predicted steps, the doubt rules, the restore watermark and the event loop. Only the runs cover them.

## CK3: no recovery on starved cores

Before the fix of CK2, eight copies of seed 4 of `TestCheckCommandRepeatsSeeds` shared eight cores, at `--rate 150`, and the test suite then started beside them. None recovered in its 200 s, and two reached
the checker's limit of two minutes. One of these still owed a file. The other was `in_sync`, but reported `steps_lost` at both sites and missing copies. Neither had another violation. The report was [false](bugs/false-loss-report-with-a-late-voter.md).
