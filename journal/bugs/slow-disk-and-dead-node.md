# FS2: a slow disk and a dead machine stopped the healthy site

**Found by** an independent tester of the fixes to files and commands, a model.

**How it showed.** a3 was dead, and a1's disk took 6 s per write. 799 of 800 actions at site b got 503, while both sites reported `in_sync`.

**Cause.** a1 counted as down only inside its site. It answered site b and called the witness, so nobody found site a gone. With one node of three up, the site could not fence itself either.

**Fix.** A node counts as isolated once most of its site has been down for 4 s, if one of those nodes is `disk_slow`. It then refuses requests and the peer's heartbeats,
and sends none to the witness. To both this is a loss of messages, so no rule of grants or takeover changes. It ends when the disk or the dead node returns.

At most half of a site can be `disk_slow`, so a stall of shared storage alone never has this effect. With a dead node as well, it must outlast the delay.

**First attempt.** Isolation alone let site b serve its own homes, but the witness still heard site a and granted no takeover: 454 actions failed.

**Not chosen.** A fence. It must be written to the slow disk, takes 30 s, and ends only by an operator's command.

**Tests.** `TestPeerTakesOverFromSiteWithSlowDiskAndDeadNode`, `TestSiteIsStalledOnlyAfterMostOfItHasBeenDownForTheDelay`.

**Cost.** Writes stall for up to about 8 s, and are then `single_site`. The silent site reports the witness as unreachable.
