# DM3: a declaration at a restored site misses the nodes that were added later

**Found by** the model that fixed OT4, in a run of that bug's test.

**How it showed.** After `declare-destroyed b`, `site recover a` failed: the shards that a4 and a5 led still waited for the declaration.

**Cause.** An admitted node sent the declaration to the members of its restored map, and counted the majority that validates it among those, removed nodes included.

**Fix.** Both use the roster, as a node that is not admitted already did.

**Test.** `TestDeclarationReachesMembersThatARestoredMapLacks`.

**Cost.** None.
