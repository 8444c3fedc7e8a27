# N28: `bulk-send` misread CSV files

**Found by** an independent tester of the Go client and the CLI, a model. `Name,Surname` lost the surname, `Emergency Contact 1 Email` made a signer, and `1E+11`, `#NV` and a `PIN Code` were stored.

**Cause.** `Name` silently won over the other name columns, any numbered prefix counted as a party, and three checks knew only a few English spellings.

**Fix.** A name must contain every word of the party's other name cells. Among several email columns, a party needs `::` or a word such as `recipient`. The three checks are wider patterns.
Also fixed, from the same tester's dry runs: quotes that swallowed rows, an address in apostrophes, a title taken for the header, and two wrong orders with `--sequential`.

**Tests.** `TestMisreadableFilesAreRefused`, `TestUnambiguousFilesAreRead` and `TestSequentialOrder` fail without the fix.

**Rerun.** `csv_misread.py` passes. Of 122 generated variants of the two sample files, none was misread; an order written as `2E+00` is refused.

**Cost.** Some harmless files now need `--column` or `--ignore-column`, such as one with a postal `PIN Code`. The patterns are lists, so a secret under another header still becomes metadata, with the usual note.
