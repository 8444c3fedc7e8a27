# QH2, QD1, QD2, QI1, QI2, QM1 to QM6, QZ1 to QZ3, QZ5: parallel signers who each replaced their own shown copy both succeeded

**Found by** a model, by reading the fixes of [shown copies](shown-copy-blocks-signed-version.md). Another model reproduced it in virtual time. The rules of release 0.3 have it too.

**Symptom.** Two views attached `shown-p1.pdf` and `shown-p2.pdf`. Each party signed its copy as `lease.pdf`, and named the copy in `replaces`. Both got 200, and the last `lease.pdf` lacked the first signature.
The same happened if only one of them named a copy, and the other the original.

**Cause.** A precondition replaced and checked only the content that it named. Nothing tied a shown copy to the document.

**Fix,** from cluster version 6. If `replaces` names a shown copy that has not had the file's name, the copy stands for the version that this name had when the copy was first attached.
The step gets 409 if the name has had a new file since, and otherwise also replaces the earlier files of the name.

An independent tester of that fix, a model, got both signatures through again on processes: after a view had refreshed its copy with `replaces` (QD1), and after the first signature had attached the copy as evidence (QD2).
One flag had meant both "counts as new when it is signed" and "is a copy of another document", and either step cleared it. Content now stays a copy from its first view until it gets a name of the create.

That second fix had exempted a view's successor of a document, and had left the other meaning of the flag alone. The next tester used both: a signature that attached a refreshed copy as the document did not replace the original (QI1),
and the refresh of a copy with the original's bytes was no copy (QI2). The exemption is gone, and a view's file with `replaces` is a shown copy if it replaces one, or has a name that only copies have had.
These rules infer from names what a client means, and each round of testers has found a further case. Only one name per document with `replaces` on every signature needs no inference.

A third tester, a model, made six more finds; all but QM6 are in release 0.3 too. Four had one cause: a view that refreshed its copy with `replaces` changed the versions of the document. It revived a replaced version (QM1), blocked the newest one (QM2),
kept a copy from counting as new (QM4), or left two refusals that named each other (QM6). Such a file now acts only under its own name, and revives only a copy.
That tester's fuzzer found no lost signature in 250,000 histories of clients that keep the name and do not refresh with `replaces`.

In QM5 one party signed a copy and another the original, both under one new name. Once a name has a signed copy, a precondition on content that has not had that name is now compared with its newest file, as that on a copy is.

A fourth tester, a model, found two bugs of that fix. A view that undid its change of a later document counted as a refresh, and blocked all signers (QZ1), so a refresh now needs a name that no document has had.
The version that a refresh had replaced stayed current after its copy was signed (QZ2), so a copy now remembers that source. No tester has seen these two fixes.

**Open: QZ3 and QZ5.** A document that a view has added under a new name cannot be told from a shown copy. A refresh with its bytes can then block its newest version (QZ3, also after a signature has attached a copy as evidence),
or revive a replaced one (QZ5). Each has a test that is expected to fail. Four rounds of rules have not covered such clients; a field in which the client marks a copy would. Two fuzzers found no lost signature for clients that keep the create's name and check it in every view.

**Open: QM3.** The successor of a stale copy counts as fresh. Its steps equal those of a copy that was made from the newest version, so refusing it would block signers who view in turn; no code was tried.
A check of the document's version in every view detects it. `TestSuccessorOfAStaleCopyDropsNoSignature` is expected to fail.

**Tests.** `TestViewCanUndoTheChangeOfALaterDocument`, `TestSignedCopyReplacesTheVersionThatItsViewHasReplaced`, `TestSignersOfACopyAndOfTheOriginalConflictUnderANewName`, `TestRefreshOfAShownCopyChangesNoVersionOfTheDocument`, `TestShownCopyStaysACopyAfterARefreshOrAsEvidence`, `TestOneOfTwoSignersOfShownCopiesWins` and `TestShownCopyIsStaleOnceItsDocumentHasChanged` fail without the fix. `TestDocumentsThatShareANameAreReplacedSeparately` guards its limits.
The history checker lacks the rule, because its workload never names a shown copy.

**Cost.** Parties who sign separate copies on purpose need separate names for the results.
So do two documents that share a name: once a copy of one is signed under that name, the other and its earlier copies get 409 under it. The rules of release 0.3 accept both signatures,
but its manual already takes the last file of a name for the newest version of one document. The store cannot tell that case from two copies of one document, so exempting it would bring back the lost signature.

**Limits.** The store does not see from which version a copy was made. If a signature comes between the download and the view, only a check of that version in the view detects it.
Signers who give their results different names make different documents.

**Rejected on paper.** Refusing every shown copy once the document has a signed version: a program whose parties view and sign in turn would get 409 for good.
The same rule for every file that is renamed: two documents whose signed versions share a name would block each other.
