# CU6: signatures on owed envelopes failed another tenant's uploads

**Found by** an independent tester of the catch-up, a model.

**Symptom.** At 20 Mbit/s, 16 signers each needed an owed document of 5 MB. Ten of another tenant's 84 creates with 400 KB got 429 or 503.

**Cause.** Small pushes took no link permit. Large ones took their first MiB without waiting and without a charge to their tenant, and sent their last chunk without a permit.
Several MiB per node were then ahead of every upload, in the limiter and on the connections.

**Fix.** Each chunk of a push takes a permit of a per-node window that is fair between tenants: what the link has recently delivered in 250 ms, at least one chunk, and no more
than the uploads' limit while uploads wait. The resend of a small upload is exempt, because its request holds a permit.
Pushes also use the connection that uploads choose last. With the window alone, an upload could queue behind a chunk, and the test failed in 3 of 19 runs.
Permits of the link limiter would not do: a signature that carries a file holds one while it waits for the push.

**Rerun.** `pushes_block_uploads.py --live 400000`, twice: none of 94 and 136 creates failed, and all signatures completed.

**Cost.** After an idle period a node's pushes start with one chunk per round trip. A signer still gets 503 until the envelope's files have crossed.

**Test.** `TestPushesOfOwedFilesFailNoUploadOfAnotherTenant`.
