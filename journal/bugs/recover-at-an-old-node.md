# TS4: `site recover` printed a bare 404 in a partly upgraded site

**Found by** an independent tester of recovery and upgrades, a model, on `831c0a4`.

**How it showed.** While a node of the site ran `05315de`, 8 of 8 calls ended with `HTTP 404 ... matches no route`.

**Cause.** The command polls the nodes of the site in turn, and that release lacks the route.

**Fix.** The error names the release, and says to upgrade the site's nodes. The tester's script prints it.

**Test.** `TestRecoveryAtANodeWithoutTheRouteNamesTheUpgrade` fails without the fix.

**Cost.** None.
