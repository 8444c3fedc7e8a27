# Z4: an empty document was sealed

**Found by** a model that reviewed `04f48ff`. A client that dropped its body uploaded zero bytes, and the envelope was signed and sealed. Only the CLI refused that.

**Fix.** The shard's leader refuses a create or a `seal` that names the hash of the empty file. It does so where it refuses a missing file: after the search for a
repeat, and before it proposes. So no replicated rule changes, old log entries apply as before, and no cluster version is needed. A leader of `04f48ff` still accepts.

**Rejected.** A check in the parser would answer 400 to the repeat of an accepted create, and its client would take an existing envelope for absent.
Refusing the upload breaks that repeat too, if it is multipart, and empty attachments.

**Test.** `TestEmptyDocumentIsRefusedUnlessItWasAcceptedBefore` creates such an envelope with `04f48ff`, upgrades, repeats the create at both sites, and seals it.
