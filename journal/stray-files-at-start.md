# Stray files just after a start

## Problem

`TestOldDisksReturnWithTheOnlyCopies` failed in one of four runs: a download that began about 0.1 s after the site had
started got 404, although a live node held the file outside its group's list. A node learns of such holders from
their coverage reports. A missing report, or one from before the holder had listed its groups, was read as "no stray files".

## Options

- Answer 503 until every node has reported. That refuses downloads which one more read can serve.
- Ask every node after each miss. The cost of a miss would grow with the site.
- Ask the known holders and the live nodes without a current report. Chosen: the extra reads end with the next refresh.

## A holder that is down

A node that is down cannot be asked, and one failed node must not turn every 404 into 503. A file that an envelope lists already got 503, but an unreferenced upload got 404.

- Make the search's result unknown. Rejected: gates and the catch-up pass a lost file only if it is certainly absent, so one dead node could block shards.
- Keep each node's last report, and use it only for the client's answer. Chosen. It travels with the search for references, which every 404 already makes at both sites.

Only groups that no move is known to have copied count, so an ordinary outage changes no answer, even just after a rebalance. The reports are in memory:
a node that has restarted since, or never heard from the holder, still answers 404. Closing that needs the groups in the site map.

## Wrong guesses about two other rare failures

- File reads that timed out for two minutes in `TestOtherMachineDiesBeforeWipedMachineIsRepaired` looked like a leaked
  read slot. The log of the third node had the cause: a panic when a merge compared a compact history.
- A witness that exited without a message in a storage check looked like a late effect of its damaged ledger. The disk
  that all processes shared was full in that second, so it could write neither its ledger nor its log.
