# A site that was wiped just after the witness's restart

## The problem

Seed 2312001 of `serafin check` did not converge on 4e98128. Site a was wiped while it reported `in_sync`, and its nodes then repeated
"no node has a site map; a bootstrap requires all 6 nodes, and 6 replied". No answer was wrong.

The first guess was the roster, since a3 had been decommissioned and a7 added. It was wrong: all six nodes replied. The ballot leader, a1, logged
the real reason, which is that the witness had not confirmed that site b has every acknowledged step.

| Seconds | Event |
| --- | --- |
| 47.366 | The witness has started on an old disk. |
| 47.392 | Site a reports `in_sync`, with `witness_reachable` false. |
| 47.433 | Site a is wiped. |
| 48.2 | Site b detaches. It reports the witness as reachable at 48.4 s, but gets no grant. |
| 53.814 | Site a starts empty, and waits. |

The witness logs no trust levels, so the rest is inferred from the code and from the findings `witness_recovering` and `no_grant`. Site b's counters show
that the ledger is old, so it needs both sites' answers. Site a lost its answer with its disks. No process can then rule out that site a held a grant and that its
disks are only unmounted. The wait is right, and `docs/guarantees.md` says that `serafin site recover` may be needed if the witness had a faulty disk too.

## The decision

The checker was wrong. It promises to wipe a site only while no other fault is in force, but took the start of the witness's process for the end of its fault.
[witness.md](witness.md#the-status-of-a-replaced-witness) describes a test that reached the same state.

| Option | Result |
| --- | --- |
| Bootstrap without the witness | Could give up acknowledged steps on unmounted disks. |
| No `in_sync` while the witness is unreachable | Not tried. It changes the status during every outage of the witness, in which neither site lacks anything. |
| The checker runs `site recover` after an isolated fault | Not tried. The episode would no longer test the takeover and the unaided rebuild. |
| An isolated fault also waits for `witness_reachable` at both sites | Chosen. A site that reaches a recovering witness does not report `in_sync`. No check or limit changes. |

`TestIsolatedFaultWaitsUntilTheSitesReachTheWitness` fails without the change. The random series no longer produces this state, so
`TestWipedSiteNeedsRecoveryIfTheWitnessLostItsLedger` does: the site waits, and converges after `site recover`.

The message was wrong too. A node with enough replies now names the ballot leader (`TestEmptyNodeNamesTheNodeThatMustBootstrap`).

One run of the seed after the change (60 s at 40 tasks/s, with the default cluster options) had 48 faults, among them the wipe of a site, and no violation.
It is no replay, because the order of the tracks' faults depends on timing.
