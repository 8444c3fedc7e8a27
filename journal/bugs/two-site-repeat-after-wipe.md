# T3: K23: a repeat got `two_site` while the other site was wiped

**Found by** a reviewer, a model.

**How it showed.** 6 s after site b was wiped, a tester's 12 repeats all got `two_site`.

**Cause.** The receipt relied on a confirmation from before the wipe. 569471a had only made the checker tolerate that.

**Fix.** A repeat is `two_site` only once the other site's group has answered after the request arrived. If that site is absent, it is `single_site`.
The checker's exception is gone, and `other_site_confirms` now reports any `two_site` answer while the other site is wiped.

**Tests.** `TestRepeatIsTwoSiteOnlyWhileThePeerHasTheStep` and a new planted bug of the checker fail without the fix. Two testers' scripts pass.

**Cost.** A repeat takes one or two round trips between the sites instead of none. During any outage it is `single_site`, and it gets 503 while the shard has no leader at a running other site.

**Rejected.** Relying on the verdict or the lease: both outlast a wipe by most of a second.
