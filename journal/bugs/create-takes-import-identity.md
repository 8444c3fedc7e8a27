# GE17: A create could take an import's identity

- **Found by:** an independent tester of edge cases between features, a model.
- **Symptom:** After a create with the key `import:HASH`, the first import of that identity got 422.
- **Cause:** Derived keys and clients' keys share one name space, and stored ids depend on the derivation.
- **Fix:** A create, bulk send, import or dry run with a key of that form gets 400, unless it is the import from which the key derives.
- **Tests** (failed without the fix, pass with it): `TestKeyOfAnImportIsReserved`.
- **Rerun of the tester's case:** The create got 400, and the import 201.
- **Cost:** An identity that a create of release 0.3 has taken still gets 422, and needs an explicit `Idempotency-Key`.
