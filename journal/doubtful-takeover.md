# A takeover after a cold start

## Problem

`Takeover(p)` voids the peer's steps after `p`, because this site never confirmed them. That is false for a site on old disks. The comparison of logs
does not always show it: the peer commits a confirmation up to 1 s late, and a site answers a forwarded write as soon as it has mirrored the step, which the peer
may never learn. In a test of the state machines, site b restarted without its last mirrored entries, was confirmed alone and took over. Site a then voided a seal.

The replicated state is the same as after a power loss with those steps in flight. No rule can tell the two apart, so the rule must suit both.

## Options

| Option | Verdict |
| --- | --- |
| No takeover before the comparison | Rejected. A lone site would not serve the peer's envelopes after a restart, even after `site recover`. |
| Commit each confirmation before the receipt | Rejected. It adds a Raft round to every write, and a round trip between the sites to forwarded writes and to reads. |
| The receiver forks every envelope with a voided step | Rejected. Each step in flight at a power loss would need an operator. |
| The site that took over merges the steps as its mirror skips them | Chosen. It is the home and has both chains, so it needs no message. |

The rules are those for the [tentative steps of a quarantined replica](merge.md#steps-that-may-never-have-been-acknowledged). A step that extends the chain
is appended. A conflicting step forks, and a purge takes effect, only if the group was confirmed with a report of possible loss. If its disk counters confirmed it,
both are dropped: otherwise a crash of both sites could end in a fork without any operator present. So that case is exactly as safe as the proof by counters.

## Wrong guesses

- "The doubt ends with the comparison." Two unconfirmed groups compare logs without shipping any. It ends when the mirror reaches the peer's position at the comparison.
- "The site that took over is the home of every skipped step." An envelope born after `p` stays at its origin. A doubtful takeover therefore voids nothing of such an envelope.
- "A second takeover has its own doubt." The peer voids by the first, so the sites would have disagreed on those envelopes.
- "The receiver can forget what it voids." If the other group is lost before its merge has arrived, no copy is left. The receiver keeps the entries
  until the next `Resync`, and merges them itself in a re-seeding.

## Simulation

The simulated counters never gave the verdict `current`, so none of the 300 default seeds restored a skipped step. Two scenarios now do. One restores a site
right after its `two_site` receipt, and fails without the rule. The other crashes both sites under load: 3,600 seeds restored 694 steps and passed.
The oracle needed one change for it: a site may void a shown step that its peer has already appended again.
