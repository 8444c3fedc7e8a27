# HT6: `declare-destroyed` revives creates that a takeover has voided

**Found by** an independent tester of client histories, a model.

**How it showed.** Site b died with unanswered creates, and site a took over behind a backlog. The repeats at a got `two_site` receipts by express copy.
After a was declared destroyed during the catch-up, 20 of 20 keys had two envelopes, and repeats returned the one that was never acknowledged.

**Cause.** The `Takeover` never reached b. Adopting an express copy replaced only tentative steps of the same envelope id, and b's create has another origin.

**Fix.** From cluster version 3, a copy states after which position its sender's `Takeover` voids creates. The re-seeding voids and records the
creates of that key after that position which were never final.

**Tests.** `TestDestroyedSiteRevivesNoCreateThatItsTakeoverVoided` and `TestReseedVoidsOnlyATentativeCreateThatAnExpressCopyReplaces` fail without the fix.
In the tester's script 0 of 20 keys have two envelopes.

**Cost.** A new field in the express copy.

**Rejected.** Voiding every create of the key that does not look final. A site commits confirmations late, so the peer may have shown such a create.
