# AU5: a role, order or name column became metadata

**Found by** an independent tester of the HTTP API, the Go client and the CLI, a model.

**How it showed.** With `Name,Email,Recipient Role`, a `cc` recipient became a required signer. `Order 1` and `Signer 2 Role (optional)` were dropped likewise. `Order #` became the signing order, and `09:00-17:00` a time with a UTC offset.

**Cause.** A column whose prefix differed from that of every email column became metadata, even if the prefix was a party's word. The earlier fix of this kind covered only addresses.

**Fix.** These headers and times are refused, with the flags for either reading.

**Test.** `TestColumnThatMayBeAPartysFieldIsNotSilentlyMetadata` and `TestSpreadsheetDates` fail without the fix. The tester's script passes.

**Cost.** A file that has such a column as plain data, such as `Approver Name`, needs `--column`.
