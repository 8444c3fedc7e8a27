# AT1, TA3, TD4: a bulk send asked a manager to sign under the employee's name

**Found by** an independent tester of the API and the clients, a model.

**How it showed.** With the header `Name,Email ID,Manager Email`, the only signer had the employee's name and the manager's address, and the exit status was 0.
`Signer 2 Email (optional)` dropped the second signer.

**Cause.** Only a header that ends in "email" made an email column, and the only such column could have any prefix. CC5 had widened that to joined words.

**Fix.** The cells decide, so the language of the header does not matter. An address that no party has is refused in a column that is metadata by default, if that header names a party,
or if the only email column has a prefix that names none.

**Test.** `TestAddressThatMayBeAPartysIsNotSilentlyMetadata` fails without the fix. The tester's script now passes.

**What failed.** A second tester, a model, still got the wrong signer from `Name,Email ID,Witness Email`, and lost the party of `Email (Signer 2)` (TA3). The rule now reads every word of the header
and every address in the cell, and distrusts any prefix that the name's column lacks. That tester's script passes too.
A third got the witness as the only signer from `Employee Name,Contact,Witness Email` (TD4), so only a prefix such as `Signer` or `Recipient 1` is now trusted.

**Cost.** `Work Email` beside a column `Manager` that holds addresses needs a flag.

**Not used.** More spellings of "email": each list has missed the next one.
