# One bundle format and object store for the archive and backups

The archive needs range reads with one request. A backup needs a stream that can be encrypted. Both need a key that contains the hash of the bytes.
The options below were compared by argument; the measured sizes and rates are in the entries on the archive and on backups.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| Position of the manifest | First, so a restore streams | Last: one pass to write, but a decrypted stream cannot seek cheaply. The key's hash needs a spool either way. |
| Block checksums | After each MiB, seeded with the root's hash and the position | In the manifest: a second request, or 2 KiB per largest file in each locator. Unseeded: a swapped bundle would pass a range read. |
| External roots | Not read, so their prefixes become roots | Reading them to find prefixes: a bulk send would read its shared document 50,000 times. |
| Steps | Opaque bytes | A shared message: the archive and a backup store different records. |
| Spool | 4 MiB in memory, then an unlinked file | A named file would keep a document after a crash, outside any erasure. |

## What the libraries do

- `io.ReadFull` reports a truncated object with the error that a broken connection also has. That would turn a network fault into damage, so the reader has its own loop.
- A canceled listing must not look complete, so `List` checks the context after the library's iterator has ended.
- The first version uploaded in parts from 64 MiB, and aborted unfinished uploads by prefix. The test against MinIO failed: MinIO lists them only by their whole key
  (minio/minio issue 20989). Now only an object over 5 GiB has parts, and the test aborts by the whole key.
