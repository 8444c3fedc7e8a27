# PF2: an attach of a setting recorded the endpoint of a copy

**Found by** a model, by reading the work on release 0.4. Another model reproduced it in virtual time.

**Symptom.** Some nodes had the `endpoint` of an incomplete copy in their credentials file during `archive attach --evict=false`. The site then used that copy, and was `in_sync` although it lacked bundles.

**Cause.** Only the endpoint of the serving node counted as a move, but those of all nodes were recorded. Without a move, the probe reads only `identity`, which a copy has too.

**Fix.** If any node reports an endpoint that is not attached, the probe is repeated with a written object. A copy fails that.

**Cost.** None for a site whose endpoints are unchanged.

**Test.** `TestAttachOfASettingRecordsNoEndpointOfACopy`.
