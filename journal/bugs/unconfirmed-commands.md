# Z2, Z6: commands reported changes that they had not made

**Found by** models that reviewed `04f48ff`.

## Z2: a redirect turned a write into a read

Behind a proxy that answers HTTP with 301 or 302, `token revoke` printed "revoked on 6 of 6 nodes", and the token still worked. `rotate-token-key`
replaced the operator's key with one that no node had.

**Cause.** `http.Client` follows such a redirect with a GET. The endpoints for keys and nodes answer a GET with the same type as a POST, and any 200 counted.

**Fix.** A redirect that changes the method is an error that names its target. And a response must show the change: the revoked id, the new key, the
invited node, the chosen branch. The public client followed no redirect, but took any 2xx for a purge, a mode change and `ConfirmWitnessDisk`, and any JSON object
for a recovery, a declaration and `AcceptLostFiles`. It now needs the 204, or the response's member.

**Rejected.** Refusing all redirects breaks proxies that use 307 or 308, which work. Repeating the POST at the target of a 301 hides that each
token first travels to the wrong URL, usually without TLS.

**Tests.** One runs 17 commands against stubs that answer writes with 301, 302, 303, or 200 and the unchanged state. Another does so for the client's 11 writes.

## Z6: a mistyped id was "revoked"

Tokens are issued offline, so no process knows which ids exist.

**Fix.** The command takes the token, and revokes it only if a node accepts it or has revoked it. For an id it says that it cannot be checked.

**Rejected.** A list of issued ids in the operator directory lacks the earlier tokens and those of other copies. A checksum in the id has the first gap too.
A local check of the signature knows only the current key. Exit status 1 for an id would break existing scripts.
