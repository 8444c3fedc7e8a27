# Z15: nodes that stop together pass leaderships back and forth

**Cause.** A stopping node gave each leadership to the first other replica, even if that was stopping too and would give it back.

**Fix.** A node marks itself as stopping before it waits for its requests. Before the handover it asks the other nodes of its site once, and excludes those that are marked.
Each marks before it asks, so at least one of any two excludes the other. The flag is a field of an existing reply; `04f48ff` omits it, and counts as running.

**Rejected.** Announcing the stop as a degradation. At most half of a site may be degraded, and the worst case is a whole site.

**Numbers.** With 13 groups on three nodes in virtual time, two or three nodes stopping at once caused 9 to 43 elections in 9 runs. Now two cause 9, which is the minimum, and three cause none, in all of 45 runs.

**Wrong guesses.** A first test waited until the remaining node led every group. It passed without the fix, so only the count of elections shows the bug. The second counted each election twice, because Raft logs the same words.

**Cost.** One call per node of the site. A silent node that still counts as up delays the handover by 100 ms.
