package checker

import (
	"net/http"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// plantedBugs holds, for each check, histories that it must refuse.
var plantedBugs = map[string][]historyCase{
	"one_envelope_per_import": plantedImportBugs,
	"valid_answers": {
		{"broken hash chain", func(b *builder, _ *operation) { b.readEnvelope("a").Defect = "step 1 has another hash" }},
		{"status 500", func(b *builder, _ *operation) { setError(b.readEnvelope("a"), "").Status = 500 }},
		{"422 for an upload", func(b *builder, _ *operation) {
			setError(b.addOperation("a", operation{Kind: history.Upload}), client.CodeFileNotFound)
		}},
		{"no durability", func(_ *builder, create *operation) { create.Durability = "" }},
	},
	"two_site_durability": {
		{"lost step", func(b *builder, _ *operation) { loseStep(b, client.TwoSite); b.auditEnvelope() }},
		{"lost envelope", func(b *builder, _ *operation) { setError(b.auditEnvelope(), client.CodeNotFound) }},
		{"step lost with its site", func(b *builder, _ *operation) {
			loseStep(b, client.TwoSite)
			b.runDuringFault(siteLoss, func() { b.auditEnvelope() })
		}},
	},
	"other_site_confirms": {
		{"two_site in a cut", func(b *builder, _ *operation) { b.runDuringFault(linkCut, func() { b.viewEnvelope("a") }) }},
		{"two_site in a one-way cut", func(b *builder, _ *operation) { b.runDuringFault(oneWayCut, func() { b.viewEnvelope("a") }) }},
		{"two_site without the other site", func(b *builder, _ *operation) { b.runDuringFault(siteKill, func() { b.viewEnvelope("b") }) }},
		{"two_site repeat in the same cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {
				first := b.viewEnvelope("a")
				b.repeatAtSiteB(first)
				first.Durability = client.SingleSite
			})
		}},
		{"two_site repeat while the other site is wiped", func(b *builder, _ *operation) {
			first := b.viewEnvelope("a")
			b.runDuringFault(history.Fault{Kind: history.Wipe, Target: "a"}, func() { b.repeatAtSiteB(first) })
		}},
		{"two_site in a one-way cut after the other site refused the step", func(b *builder, _ *operation) {
			b.runDuringFault(oneWayCut, func() {
				request := b.newRequest(client.StepView, "p1")
				b.rejectAction(request, client.CodeUnavailable)
				b.Operations[len(b.Operations)-1].IsNotApplied = true
				b.applyWrite("a", testID, request)
			})
		}},
		{"two_site upload of a held file that never reached the other site", func(b *builder, _ *operation) {
			b.runDuringFault(bulkHold, func() {
				b.addOperation("b", operation{Kind: history.Upload, FileHash: uploadedHash, IsUnsent: true})
				b.uploadFile(uploadedHash)
			})
		}},
		{"two_site upload in a cut", func(b *builder, _ *operation) { b.runDuringFault(linkCut, func() { b.uploadFile(uploadedHash) }) }},
		{"two_site step before its file", func(b *builder, _ *operation) { b.runDuringFault(bulkHold, func() { b.createEnvelope("a", "second") }) }},
		{"purge in a cut", func(b *builder, _ *operation) {
			completeEnvelope(b)
			b.runDuringFault(linkCut, func() { b.purgeEnvelope() })
		}},
	},
	"single_site_durability": {
		{"lost step", func(b *builder, _ *operation) { loseStep(b, client.SingleSite); b.auditEnvelope() }},
		{"step lost with the other site", func(b *builder, _ *operation) {
			loseStep(b, client.SingleSite)
			b.runDuringFault(history.Fault{Kind: history.Destroy, Target: "b"}, func() { b.auditEnvelope() })
		}},
	},
	"exact_bytes": {
		{"wrong bytes", func(b *builder, create *operation) {
			b.downloadFile(create.Request.Files[0].Hash).Defect = "another hash"
		}},
	},
	"files_kept": {
		{"referenced file collected", func(b *builder, create *operation) {
			b.now += 2 * testGracePeriod
			setError(b.downloadFile(create.Request.Files[0].Hash), client.CodeNotFound)
		}},
		{"upload collected early", func(b *builder, _ *operation) {
			b.uploadFile(uploadedHash)
			request := b.newRequest(client.StepSign, "p1")
			request.Files = []history.File{{Hash: uploadedHash}}
			b.rejectAction(request, client.CodeFileNotFound)
		}},
	},
	"files_stay_deleted": {
		{"collected upload served again", func(b *builder, _ *operation) {
			b.uploadFile(uploadedHash)
			b.now += 2 * testGracePeriod
			setError(b.downloadFile(uploadedHash), client.CodeNotFound)
			b.downloadFile(uploadedHash)
		}},
	},
	"listed_files_served": {
		{"record before its file", func(b *builder, create *operation) {
			b.runDuringFault(bulkHold, func() {
				read := b.readEnvelope("b")
				setError(b.downloadFile(create.Request.Files[0].Hash), client.CodeUnavailable).ListingStart = read.Start
			})
		}},
	},
	"one_order": {
		{"two receipts for one version", func(b *builder, _ *operation) { loseStep(b, client.TwoSite); b.viewEnvelope("a") }},
		{"fork below the last step", func(b *builder, _ *operation) {
			loseStep(b, client.TwoSite)
			setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.viewEnvelope("a")
			b.readEnvelope("b")
		}},
		{"two records for one version", func(b *builder, _ *operation) {
			b.readEnvelope("a")
			b.readEnvelope("b").Result.Digest = client.Hash{}
		}},
	},
	"fixed_seals": {
		{"another seal", func(b *builder, _ *operation) { completeEnvelope(b); b.readEnvelope("b").Result.Seal = "other" }},
		{"step after the seal", func(b *builder, _ *operation) { completeEnvelope(b); b.viewEnvelope("a") }},
	},
	"no_going_backwards": {
		{"conflict by an expiry at the site that survives", func(b *builder, create *operation) { rejectAfterLostExpiry(b, create, time.Second, "a") }},
		{"stale read", func(b *builder, _ *operation) { b.viewEnvelope("a"); b.readVersion("b", 1) }},
		{"stale 404", func(b *builder, _ *operation) { setError(b.readEnvelope("b"), client.CodeNotFound) }},
		{"stale list item", func(b *builder, _ *operation) { b.viewEnvelope("a"); b.listEnvelopes(client.ListQuery{}, 1) }},
		{"read older than an event", func(b *builder, _ *operation) {
			refuseView(b)
			b.readEvents(1, 2)
			b.readVersion("a", 1)
		}},
		{"below min_version", func(b *builder, _ *operation) { b.readEnvelope("b").MinVersion = 2 }},
		{"session read below min_version", func(b *builder, _ *operation) {
			b.viewEnvelope("a")
			read := b.readVersion("b", 1)
			read.IsSession, read.MinVersion = true, 2
		}},
		{"read older than a session read", func(b *builder, _ *operation) {
			setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.readVersion("a", 2).IsSession = true
			b.readVersion("b", 1)
		}},
		{"read of a step that is then hidden", func(b *builder, _ *operation) {
			setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.readVersion("a", 2)
			b.readVersion("b", 1)
		}},
		{"read older than a rejection", func(b *builder, _ *operation) {
			setError(b.signEnvelope("p1"), client.CodeUnavailable)
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.readVersion("b", 1)
			b.auditEnvelope()
		}},
	},
	"justified_rejections": {
		{"conflict on a current file", func(b *builder, create *operation) {
			b.rejectAction(b.newReplacement("p1", create), client.CodeVersionConflict)
			b.auditEnvelope()
		}},
		{"conflict on a current file that is attached again", func(b *builder, create *operation) {
			b.rejectAction(b.newReattachment("p2", b.applyWrite("a", testID, b.newReplacement("p1", create))), client.CodeVersionConflict)
			b.auditEnvelope()
		}},
		{"stale rejection", func(b *builder, _ *operation) {
			b.signEnvelope("p1")
			b.rejectAction(b.newRequest(client.StepSign, "p2"), client.CodeInvalidTransition)
			b.auditEnvelope()
		}},
		{"rejection by an unanswered step at the site that survives", func(b *builder, _ *operation) {
			rejectAfterLostView(b, client.CodeUnavailable, client.CodeVersionConflict, 1, "a")
		}},
		{"rejection by a refused step at a destroyed site", func(b *builder, _ *operation) {
			rejectAfterLostView(b, client.CodeOverloaded, client.CodeVersionConflict, 1, "b")
		}},
		{"conflict before expires_at at a destroyed site", func(b *builder, create *operation) { rejectAfterLostExpiry(b, create, 0, "b") }},
		{"invalid transition by a lost view", func(b *builder, _ *operation) {
			rejectAfterLostView(b, client.CodeUnavailable, client.CodeInvalidTransition, 0, "b")
		}},
		{"conflict by a lost view without an expected version", func(b *builder, _ *operation) {
			rejectAfterLostView(b, client.CodeUnavailable, client.CodeVersionConflict, 0, "b")
		}},
		{"reused key by a lost view with another key", func(b *builder, _ *operation) {
			rejectAfterLostView(b, client.CodeUnavailable, client.CodeIdempotencyKeyReused, 0, "b")
		}},
		{"rejection by a step that never became final", func(b *builder, _ *operation) {
			setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.dropLastStep()
			request := b.newRequest(client.StepView, "p1")
			request.ExpectedVersion = 1
			b.rejectAction(request, client.CodeVersionConflict)
			b.auditEnvelope()
		}},
		{"overdue before expires_at", func(b *builder, create *operation) {
			setExpiry(create)
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.now += time.Second
			b.expireEnvelope()
			b.auditEnvelope()
		}},
		{"overdue before a forward step of the clock", func(b *builder, create *operation) {
			setExpiry(create)
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.stepClock(time.Minute)
			b.expireEnvelope()
			b.auditEnvelope()
		}},
		{"overdue only by the clock before its backward step", func(b *builder, create *operation) {
			setExpiry(create)
			b.stepClock(-time.Minute)
			b.now += 2 * time.Second
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.now += time.Minute
			b.expireEnvelope()
			b.auditEnvelope()
		}},
		{"rejection by a later step", func(b *builder, _ *operation) {
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.signEnvelope("p1")
			b.auditEnvelope()
		}},
	},
	"steps_match_requests": {
		{"file replaced twice", func(b *builder, create *operation) {
			b.applyWrite("a", testID, b.newReplacement("p1", create))
			b.applyWrite("a", testID, b.newReplacement("p2", create))
			b.readEnvelope("a")
		}},
		{"shown copy replaced twice", func(b *builder, create *operation) {
			view, first, second := b.newRequest(client.StepView, "p1"), b.newReplacement("p1", create), b.newReplacement("p2", create)
			shown := history.NewFile(16)
			view.Files, view.IsMultipart = []history.File{create.Request.Files[0], shown}, true
			first.Files, first.Replaces, second.Replaces = append(first.Files, shown), shown.Hash, shown.Hash
			for _, request := range []*history.Request{view, first, second} {
				b.applyWrite("a", testID, request)
			}
			b.readEnvelope("a")
		}},
		{"file replaced after a signature of the shown copy", func(b *builder, create *operation) {
			b.signShownCopy(create)
			b.applyWrite("a", testID, b.newReplacement("p2", create))
			b.readEnvelope("a")
		}},
		{"file replaced after a later file got its name", func(b *builder, create *operation) {
			signature, view := b.newRequest(client.StepSign, "p1"), b.newRequest(client.StepView, "p2")
			signature.Files, signature.IsMultipart = []history.File{create.Request.Files[0], history.NewFile(16)}, true
			view.Files = signature.Files[1:]
			b.applyWrite("a", testID, signature)
			b.applyWrite("a", testID, view)
			b.applyWrite("a", testID, b.newReplacement("p2", create))
			b.readEnvelope("a")
		}},
		{"replaced file as the last of its name", func(b *builder, create *operation) {
			b.applyWrite("a", testID, b.newReplacement("p1", create))
			b.applyWrite("a", testID, b.newReattachment("p2", create))
			b.readEnvelope("a")
		}},
		{"step of another party", func(b *builder, _ *operation) {
			b.viewEnvelope("a").Request.PartyID = "p2"
			b.auditEnvelope()
		}},
		{"expected_version ignored", func(b *builder, _ *operation) {
			b.viewEnvelope("a").Request.ExpectedVersion = 7
			b.auditEnvelope()
		}},
		{"reassignment after the signature", func(b *builder, _ *operation) {
			b.signEnvelope("p1")
			b.applyWrite("a", testID, b.newRequest(client.StepReassign, "p1"))
			b.auditEnvelope()
		}},
		{"seal before the signatures", func(b *builder, _ *operation) {
			b.applyWrite("a", testID, b.newRequest(client.StepSeal, ""))
			b.auditEnvelope()
		}},
		{"manual seal applied automatically", func(b *builder, create *operation) {
			create.Request.SealMode = client.SealManual
			completeEnvelope(b)
		}},
		{"signature out of turn", func(b *builder, _ *operation) { b.signEnvelope("p2"); b.auditEnvelope() }},
	},
	"refusals_not_applied": {
		{"429 applied", func(b *builder, _ *operation) {
			setError(b.viewEnvelope("a"), client.CodeOverloaded)
			b.auditEnvelope()
		}},
	},
	"idempotency": {
		{"action applied twice", func(b *builder, _ *operation) {
			first := setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.applyWrite("a", testID, first.Request)
			b.auditEnvelope()
		}},
		{"another receipt", func(b *builder, create *operation) { b.repeatAtSiteB(create).Result.StepHash = client.Hash{} }},
		{"repeat refused", func(b *builder, create *operation) { setError(b.repeatAtSiteB(create), client.CodeFileNotFound) }},
		{"repeat taken for another request", func(b *builder, create *operation) {
			setError(b.repeatAtSiteB(create), client.CodeIdempotencyKeyReused)
		}},
		{"second envelope whose receipt was lost", func(b *builder, create *operation) {
			lost := b.applyWrite("b", "second", create.Request)
			b.addOperation("b", operation{Kind: history.Read, Status: http.StatusOK, EnvelopeID: "second", Result: lost.Result})
			setError(lost, client.CodeUnavailable)
		}},
		{"another bulk_send_id", func(b *builder, create *operation) { b.repeatAtSiteB(create).BulkSendID = "other" }},
		{"second envelope after two_site", func(b *builder, create *operation) { b.applyWrite("b", "second", create.Request) }},
	},
	"holds":     plantedHoldBugs,
	"bulk_void": plantedBulkVoidBugs,
	"purge": {
		{"revived envelope", func(b *builder, _ *operation) {
			completeEnvelope(b)
			b.purgeEnvelope()
			b.readEnvelope("b")
		}},
		{"receipt after a purge", func(b *builder, create *operation) {
			completeEnvelope(b)
			b.purgeEnvelope()
			b.repeatAtSiteB(create)
		}},
		{"410 without a purge", func(b *builder, _ *operation) {
			completeEnvelope(b)
			setError(b.readEnvelope("b"), client.CodePurged)
		}},
		{"purged envelope listed", func(b *builder, _ *operation) {
			completeEnvelope(b)
			b.purgeEnvelope()
			b.listEnvelopes(client.ListQuery{}, 3)
		}},
		{"open envelope purged", func(b *builder, _ *operation) { b.purgeEnvelope() }},
	},
	"tenant_isolation": {
		{"foreign record", func(b *builder, _ *operation) { b.readEnvelope("a").Tenant = "other" }},
		{"foreign event", func(b *builder, _ *operation) { b.readEvents(1).Tenant = "other" }},
		{"foreign list item", func(b *builder, _ *operation) { b.listEnvelopes(client.ListQuery{}, 1).Tenant = "other" }},
		{"foreign file", func(b *builder, create *operation) { b.downloadFile(create.Request.Files[0].Hash).Tenant = "other" }},
	},
	"expiry": {
		{"action at expires_at", func(b *builder, create *operation) {
			setExpiry(create)
			b.now = time.Second
			b.viewEnvelope("a")
			b.auditEnvelope()
		}},
		{"expired early", func(b *builder, create *operation) { setExpiry(create); b.expireEnvelope(); b.auditEnvelope() }},
		{"expired without expires_at", func(b *builder, _ *operation) { b.expireEnvelope(); b.auditEnvelope() }},
		{"never expired", func(b *builder, create *operation) { setExpiry(create); b.now += time.Minute; b.auditEnvelope() }},
		{"expired early with a raised time", func(b *builder, create *operation) {
			setExpiry(create)
			b.expireWithRaisedTime(create)
			b.readEnvelope("a")
		}},
		{"expired early, before a forward step of the clock", func(b *builder, create *operation) {
			setExpiry(create)
			b.expireWithRaisedTime(create)
			b.readEnvelope("a")
			b.stepClock(time.Minute)
		}},
		{"expired early, after a forward step that is too small", func(b *builder, create *operation) {
			setExpiry(create)
			b.stepClock(500 * time.Millisecond)
			b.expireWithRaisedTime(create)
			b.readEnvelope("a")
		}},
		{"expired by a timer that ignores a backward step", func(b *builder, create *operation) {
			setExpiry(create)
			b.stepClock(-time.Minute)
			b.now += time.Second
			b.expireWithRaisedTime(create)
			b.readEnvelope("a")
		}},
		{"expired by a clock reading from before its creation", func(b *builder, _ *operation) {
			b.stepClock(time.Minute)
			b.stepClock(-time.Minute)
			b.dropLastStep()
			b.Operations = nil
			create := b.createEnvelope("a", testID)
			setExpiry(create)
			b.expireWithRaisedTime(create)
			b.readEnvelope("a")
		}},
		{"never expired after a forward step", func(b *builder, create *operation) {
			setExpiry(create)
			b.stepClock(time.Hour)
			b.now += recoveryAllowance + time.Second
			b.auditEnvelope()
		}},
		{"never expired after a backward step", func(b *builder, create *operation) {
			setExpiry(create)
			b.stepClock(-time.Minute)
			b.now += time.Minute + recoveryAllowance + time.Second
			b.auditEnvelope()
		}},
	},
	"feed": {
		{"event delivered twice", func(b *builder, _ *operation) { b.readEvents(1); b.readEvents(1) }},
		{"event skipped", func(b *builder, _ *operation) { b.viewEnvelope("a"); b.readEvents(2) }},
		{"last event missing", func(b *builder, _ *operation) { b.viewEnvelope("a"); b.readEvents(1); b.endFeed() }},
		{"purge event missing", func(b *builder, _ *operation) {
			completeEnvelope(b)
			b.purgeEnvelope()
			b.readEvents(1, 2, 3)
			b.endFeed()
		}},
		{"purge event without a purge", func(b *builder, _ *operation) { completeEnvelope(b); b.readEvents(1, 2, 3); readPurgeEvent(b) }},
		{"event of a step that never became final", func(b *builder, _ *operation) {
			refuseView(b)
			b.readEvents(1, 2)
			b.dropLastStep()
			b.auditEnvelope()
		}},
		{"expiry event before a forward step of the clock", func(b *builder, create *operation) {
			setExpiry(create)
			b.expireWithRaisedTime(create)
			b.readEvents(1, 2)
			b.stepClock(time.Minute)
			b.auditEnvelope()
		}},
		{"event of another site", func(b *builder, _ *operation) { b.readEvents(1).Page.Items[0].Site = "b"; b.auditEnvelope() }},
		{"wrong pending parties", func(b *builder, _ *operation) { b.readEvents(1).Page.Items[0].PendingPartyIDs = nil; b.auditEnvelope() }},
		{"another id in a second delivery", func(b *builder, _ *operation) {
			b.readEvents(1)
			second := b.readEvents(1).Page
			second.PassID, second.Items[0].EventID = "second", "other"
		}},
	},
	"lists": {
		{"envelope missing", func(b *builder, _ *operation) { b.listEnvelopes(client.ListQuery{}) }},
		{"row missing", func(b *builder, create *operation) {
			create.BulkSendID = "bulk"
			b.listEnvelopes(client.ListQuery{BulkSendID: "bulk"})
		}},
		{"missing from an inbox", func(b *builder, _ *operation) {
			b.listEnvelopes(client.ListQuery{PendingEmail: testEmail})
			b.auditEnvelope()
		}},
		{"in an inbox after the signature", func(b *builder, _ *operation) {
			b.signEnvelope("p1")
			b.listEnvelopes(client.ListQuery{PendingEmail: testEmail}, 2)
			b.auditEnvelope()
		}},
		{"missing from a party's list after the signature", func(b *builder, _ *operation) {
			b.signEnvelope("p1")
			b.listEnvelopes(client.ListQuery{PartyEmail: testEmail})
		}},
		{"in the list of another party", func(b *builder, _ *operation) {
			b.listEnvelopes(client.ListQuery{PartyEmail: "other@example.com"}, 1)
			b.auditEnvelope()
		}},
		{"another external id", func(b *builder, _ *operation) { b.listEnvelopes(client.ListQuery{ExternalID: "other"}, 1) }},
		{"another status", func(b *builder, _ *operation) { b.listEnvelopes(client.ListQuery{Status: client.StatusVoided}, 1) }},
		{"listed twice", func(b *builder, _ *operation) { b.listEnvelopes(client.ListQuery{}, 1, 1) }},
		{"oldest first", func(b *builder, _ *operation) {
			page := b.listEnvelopes(client.ListQuery{}, 1).Page
			page.Items = append(page.Items, history.Item{EnvelopeID: "second", Version: 1, CreationTime: testStartTime})
		}},
	},
	"signing_continues": {
		{"no handoff long after a restart of the witness", func(b *builder, _ *operation) { refuseAfterWitnessRestart(b, 3*settleTime) }},
		{"no handoff of a site that was in sync", func(b *builder, _ *operation) {
			b.readStatus("b", client.StateInSync)
			b.runDuringFault(siteKill, func() { refuseView(b) })
		}},
		{"one dead machine", func(b *builder, _ *operation) {
			b.readStatus("b", client.StateInSync)
			b.runDuringFault(nodeKill, func() { setError(b.readEnvelope("b"), client.CodeUnavailable) })
		}},
		{"signature with an uploaded file", func(b *builder, _ *operation) {
			b.uploadFile(uploadedHash)
			b.readStatus("b", client.StateInSync)
			request := b.newRequest(client.StepSign, "p1")
			request.Files = []history.File{{Hash: uploadedHash}}
			b.runDuringFault(siteKill, func() { b.rejectAction(request, client.CodeUnavailable) })
		}},
		{"dead witness", func(b *builder, _ *operation) {
			b.readStatus("b", client.StateInSync)
			b.runDuringFault(witnessKill, func() { refuseView(b) })
		}},
	},
	"no_false_overload": {
		{"429 beside a greedy tenant", func(b *builder, _ *operation) {
			b.runDuringFault(history.Fault{Kind: history.Overload, Detail: "greedy"}, func() {
				for range minRequestLimit {
					upload := b.addOperation("a", operation{Kind: history.Upload})
					upload.Tenant, upload.End = "greedy", time.Minute
				}
				setError(b.readEnvelope("a"), client.CodeOverloaded)
			})
		}},
		{"429 beside another tenant's flood", func(b *builder, _ *operation) {
			b.runDuringFault(history.Fault{Kind: history.Flood, Detail: "greedy"}, func() { setError(b.readEnvelope("a"), client.CodeOverloaded) })
		}},
		{"429 of an idle node", func(b *builder, _ *operation) { setError(b.readEnvelope("a"), client.CodeOverloaded) }},
	},
	"in_sync_is_true": {
		{"files owed", func(b *builder, _ *operation) { b.readStatus("a", client.StateInSync).FilesOwed = 1 }},
		{"step at one site only", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {
				b.viewEnvelope("a").Durability = client.SingleSite
				b.readStatus("b", client.StateInSync)
			})
		}},
	},
	"status_follows_faults": {
		{"incomplete list in the audit", func(b *builder, _ *operation) {
			list := b.listEnvelopes(client.ListQuery{}, 1)
			list.IsAudit, list.Page.IsComplete = true, false
		}},
		{"alone without a fault", func(b *builder, _ *operation) { b.readStatus("a", client.StateAlone) }},
		{"cut unnoticed", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { b.readStatus("a", client.StateCatchingUp) })
		}},
		{"witness lost without a fault", func(b *builder, _ *operation) { b.readStatus("a", client.StateInSync).WitnessReachable = false }},
		{"dead witness unnoticed", func(b *builder, _ *operation) {
			b.runDuringFault(witnessKill, func() { b.readStatus("a", client.StateInSync) })
		}},
		{"node down without a fault", func(b *builder, _ *operation) { b.readStatus("a", client.StateInSync).NodesUp-- }},
		{"dead node unnoticed", func(b *builder, _ *operation) {
			b.runDuringFault(nodeKill, func() { b.readStatus("b", client.StateInSync).UnderReplicated = 1 })
		}},
		{"three copies on two nodes", func(b *builder, _ *operation) {
			b.runDuringFault(nodeKill, func() { b.readStatus("b", client.StateInSync).NodesUp-- })
		}},
	},
	"no_crash": {
		{"panic", func(b *builder, _ *operation) { b.Crashes = []string{"panic"} }},
	},
	"single_site_needs_outage": {
		{"one dead machine", func(b *builder, _ *operation) {
			b.runDuringFault(history.Fault{Kind: history.Kill, Target: "b1"}, func() { b.viewEnvelope("a").Durability = client.SingleSite })
		}},
	},
	"single_site_ends": {
		{"late row of a bulk send that began in a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {
				row := b.createEnvelope("a", "second")
				row.Durability, row.End = client.SingleSite, row.End+10*time.Second
			})
		}},
		{"3 s after a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {})
			b.now += 3 * time.Second
			b.viewEnvelope("a").Durability = client.SingleSite
		}},
	},
	"one_envelope_per_key": {
		{"restored site accepts a key again after it has caught up", func(b *builder, create *operation) {
			b.runDuringFault(siteRollback, func() {})
			b.now += 2 * recoveryAllowance
			b.applyWrite("a", "second", create.Request)
		}},
		{"site creates in a link cut although it knows of the other attempt", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {
				request := b.newRequest(client.StepCreate, "")
				b.applyWrite("a", "second", request).End += time.Second
				b.applyWrite("b", "third", request).ReportsOtherSite = true
			})
		}},
		{"one create at both healthy sites", func(b *builder, _ *operation) { createAtBothSites(b) }},
		{"one create at both sites after they have caught up", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {})
			b.now += settleTime
			b.readStatus("a", client.StateInSync)
			b.readStatus("b", client.StateInSync)
			createAtBothSites(b)
		}},
	},
	"creates_accepted": {
		{"repeat of a create that was in flight at a cut", func(b *builder, _ *operation) {
			first := setError(b.createEnvelope("b", "second"), client.CodeUnavailable)
			first.End += time.Second
			b.runDuringFault(linkCut, func() { b.repeatAtSiteB(first) })
		}},
		{"site still waits long after its silent node has returned", func(b *builder, _ *operation) {
			b.runDuringFault(nodeKill, func() { refuseCreateAfterRestart(b) })
			b.now += 2 * recoveryAllowance
			setError(b.createEnvelope("b", "third"), client.CodeUnavailable)
		}},
		{"refused after the restart of a whole site", func(b *builder, _ *operation) { refuseCreateAfterRestart(b) }},
		{"refused in a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { setError(b.createEnvelope("b", "second"), client.CodeUnavailable) })
		}},
		{"upload refused in a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { setError(b.uploadFile(uploadedHash), client.CodeUnavailable) })
		}},
		{"refused after its upload in a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {
				b.uploadFile(uploadedHash).Durability = client.SingleSite
				b.refuseCreateByHash("a", uploadedHash)
			})
		}},
		{"refused with the file of a two_site step", func(b *builder, create *operation) {
			b.runDuringFault(linkCut, func() { b.refuseCreateByHash("b", create.Request.Files[0].Hash) })
		}},
	},
	"no_unauthorized_handoff": {
		{"handoff of a site that the witness reaches", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { b.viewEnvelope("b") })
			b.auditEnvelope()
		}},
		{"second handoff without a second outage", func(b *builder, _ *operation) {
			b.runDuringFault(siteKill, func() { b.viewEnvelope("b") })
			b.now += 3 * settleTime
			b.viewEnvelope("a")
			b.runDuringFault(linkCut, func() { b.viewEnvelope("b") })
			b.auditEnvelope()
		}},
		{"forwarded through a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { b.viewEnvelope("a").Site = "b" })
			b.auditEnvelope()
		}},
	},
	"no_hang": {
		{"5 s of silence", func(b *builder, _ *operation) { b.readEnvelope("a").Silence = 5 * time.Second }},
	},
	"convergence": {
		{"sites differ", func(b *builder, _ *operation) { b.auditEnvelope().Result.Digest = client.Hash{} }},
		{"refused forever", func(b *builder, _ *operation) { setError(b.auditEnvelope(), client.CodeUnavailable) }},
		{"file refused forever", func(b *builder, _ *operation) {
			setError(b.downloadFile(uploadedHash), client.CodeUnavailable).IsAudit = true
		}},
		{"feed refused forever", func(b *builder, _ *operation) { setError(b.readEvents(), client.CodeUnavailable).IsAudit = true }},
		{"never in sync", func(b *builder, _ *operation) { b.RecoveryErrors = []string{"timeout"} }},
	},
}
