# N11: a forged export got `ORIGIN VERIFIED`

**Found by** an independent tester of the Go client and the CLI, a model. A repacked export passed `verify --keys`, while `unzip` or `jar` extracted another document.

**Cause.** `verify` read only the names of the central directory. Other readers follow local headers, Unicode path fields, or bytes that belong to no entry.

**Fix.**

- Every byte of the ZIP file must belong to one record, in the usual order, and all copies of a name, size, checksum and offset must agree. Flags, attributes and extra fields come from a short list.
- A Deflate stream must end with its entry. Stored content must not hold a data descriptor that fits the bytes before it. `export` now writes uncompressed Deflate blocks, which mark their own end.
- An entry must have its sealed name.
- `record.json` must have no added member in `parties` or `documents`, and no second spelling such as `Title`.

**Tests.** `TestAmbiguousZIPFilesFail` (28 files), `TestDescriptorInsideStoredContent`, `TestExportedEntriesMarkTheirOwnEnd` and `TestUnsealedMembersFail` fail without the fix.
`TestReleasedExportVerifies` checks an export that `05315de` wrote, and `TestLayoutBeyond4GiB` the ZIP64 layout.

**Rerun.** `verify_accepts_forged_zip.py` passes. Unchanged content repacked by `zip`, 7-Zip, `bsdtar` and Python still verifies. The extractors of Windows and macOS were not run.

**Cost.** A repack by `jar` is refused for its extra field, with the advice to verify the extracted directory. In a directory, only the number in a file's name is checked, as before.
