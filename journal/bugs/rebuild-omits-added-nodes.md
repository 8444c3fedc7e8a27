# N63: a rebuilt site shut out its added nodes

**Found by** two independent testers, models, of the storage core and of the operator's tools.

**Symptom.** A grown site was rebuilt from its issued directories. The first three nodes bootstrapped alone, and the others waited for admission without end.

**Cause.** That of [K13](second-site.md). Also, nothing reconciled a map with a newer roster.

**Fix.** The bootstrap fetches the roster first. The map's leader adds the members of a newer roster, and decommissions those that it has removed. The cost is that of K13.

**Tests.** The second half of `TestReinstalledNodesOfAGrownSiteStartNoSecondSite`, and `TestMapAdoptsMembersOfANewerRoster`.
Both testers' scripts pass.
