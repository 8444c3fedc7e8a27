package checker

import (
	"net/http"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// legalHistories look wrong, but are allowed.
var legalHistories = []historyCase{
	{"bulk void", func(b *builder, create *operation) {
		b.voidBulkSend(create, true)
		b.auditEnvelope()
	}},
	{"conflict on a replaced file", func(b *builder, create *operation) {
		first := b.applyWrite("a", testID, b.newReplacement("p1", create))
		b.rejectAction(b.newReplacement("p2", create), client.CodeVersionConflict)
		b.rejectAction(b.newReattachment("p2", create), client.CodeVersionConflict)
		b.applyWrite("a", testID, b.newReplacement("p2", first))
		b.auditEnvelope()
	}},
	{"replacement of a signed shown copy", func(b *builder, create *operation) {
		signature := b.signShownCopy(create)
		b.rejectAction(b.newReplacement("p2", create), client.CodeVersionConflict)
		b.applyWrite("a", testID, b.newReplacement("p2", signature))
		b.auditEnvelope()
	}},
	{"upload of a collected file", func(b *builder, _ *operation) {
		b.uploadFile(uploadedHash)
		b.now += 2 * testGracePeriod
		setError(b.downloadFile(uploadedHash), client.CodeNotFound)
		b.uploadFile(uploadedHash)
		b.downloadFile(uploadedHash)
	}},
	{"purge after unanswered releases", releaseHoldsAndPurge},
	{"list between a release and its condition", listHoldsAfterCondition},
	{"refusal of an import in a cut", refuseImportInCut},
	{"whole life of an envelope", func(b *builder, create *operation) {
		b.rejectAction(b.newRequest(client.StepSign, "p2"), client.CodeInvalidTransition)
		setError(b.purgeEnvelope(), client.CodeInvalidTransition)
		completeEnvelope(b)
		b.repeatAtSiteB(create)
		b.purgeEnvelope()
		setError(b.repeatAtSiteB(create), client.CodePurged)
		setError(b.downloadFile(create.Request.Files[0].Hash), client.CodeNotFound)
	}},
	{"old version during a write", func(b *builder, _ *operation) {
		b.viewEnvelope("a").End += time.Second
		b.readVersion("b", 1)
	}},
	{"session read lacks a later step", func(b *builder, _ *operation) {
		b.viewEnvelope("a")
		read := b.readVersion("b", 1)
		read.IsSession, read.MinVersion = true, 1
	}},
	{"failed write applies after a rejected retry", func(b *builder, _ *operation) {
		request := b.newRequest(client.StepSign, "p2")
		b.rejectAction(request, client.CodeUnavailable)
		b.rejectAction(request, client.CodeInvalidTransition)
		b.signEnvelope("p1")
		b.applyWrite("a", testID, request)
		b.Operations = b.Operations[:len(b.Operations)-1]
		b.auditEnvelope()
	}},
	{"one create key at both sites of a cut", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() {
			request := b.newRequest(client.StepCreate, "")
			b.applyWrite("a", "second", request).Durability = client.SingleSite
			b.applyWrite("b", "third", request).Durability = client.SingleSite
		})
	}},
	{"refusal of a create that reports a simultaneous one at the other site", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() {
			refused := setError(b.createEnvelope("b", "second"), client.CodeUnavailable)
			accepted := b.applyWrite("a", "third", refused.Request)
			refused.ReportsOtherSite, accepted.Start, accepted.Durability = true, refused.Start, client.SingleSite
		})
	}},
	{"refusal of a create that reports an unsent one", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() { setError(b.createEnvelope("b", "second"), client.CodeUnavailable).ReportsOtherSite = true })
	}},
	{"one create key at both sites during a catch-up", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() {})
		b.now += settleTime
		b.readStatus("b", client.StateCatchingUp)
		createAtBothSites(b)
	}},
	{"restored site accepts a forgotten key in a cut", func(b *builder, create *operation) {
		b.runDuringFault(siteRollback, func() {})
		b.runDuringFault(linkCut, func() { b.applyWrite("a", "second", create.Request).Durability = client.SingleSite })
	}},
	{"restarted site waits for a silent node", func(b *builder, _ *operation) { b.runDuringFault(nodeKill, func() { refuseCreateAfterRestart(b) }) }},
	{"no handoff by a restarted witness that one site has not answered", func(b *builder, _ *operation) { refuseAfterWitnessRestart(b, restartAllowance) }},
	{"single_site step lost with its site", func(b *builder, _ *operation) {
		loseStep(b, client.SingleSite)
		b.runDuringFault(siteLoss, func() { b.viewEnvelope("b") })
		b.auditEnvelope()
	}},
	{"repeats in a cut of what had crossed before", func(b *builder, create *operation) {
		completeEnvelope(b)
		b.uploadFile(uploadedHash)
		b.runDuringFault(linkCut, func() { b.repeatAtSiteB(create); b.uploadFile(uploadedHash) })
		b.purgeEnvelope()
		b.runDuringFault(linkCut, func() { b.purgeEnvelope() })
	}},
	{"one create at both sites while files are held back", func(b *builder, _ *operation) {
		b.runDuringFault(bulkHold, func() {
			first := b.createEnvelope("a", "second")
			first.End = b.repeatAtSiteB(first).End
		})
	}},
	{"repeat at the site that still receives in a one-way cut", func(b *builder, _ *operation) {
		b.runDuringFault(oneWayCut, func() {
			first := b.viewEnvelope("a")
			b.repeatAtSiteB(first)
			first.Durability = client.SingleSite
		})
	}},
	{"step without a file while files are held back", func(b *builder, _ *operation) { b.runDuringFault(bulkHold, func() { b.viewEnvelope("a") }) }},
	{"create in a cut with a file of the other site", func(b *builder, _ *operation) {
		b.runDuringFault(linkCut, func() {
			b.uploadFile(uploadedHash).Durability = client.SingleSite
			b.refuseCreateByHash("b", uploadedHash)
		})
	}},
	{"handoff of a dead site", func(b *builder, _ *operation) {
		b.runDuringFault(siteKill, func() { b.viewEnvelope("b").Durability = client.SingleSite })
		b.auditEnvelope()
	}},
	{"upload collected after the grace period", func(b *builder, _ *operation) {
		b.uploadFile(uploadedHash)
		b.now += testGracePeriod
		setError(b.downloadFile(uploadedHash), client.CodeNotFound)
	}},
	{"silence of a paused node", func(b *builder, _ *operation) {
		b.runDuringFault(history.Fault{Kind: history.Pause, Target: "a1"}, func() { b.readEnvelope("a").Silence = 5 * time.Second })
	}},
	{"feed and lists of a whole life", func(b *builder, create *operation) {
		b.listEnvelopes(client.ListQuery{PendingEmail: testEmail}, 1)
		completeEnvelope(b)
		b.listEnvelopes(client.ListQuery{PendingEmail: testEmail})
		b.listEnvelopes(client.ListQuery{ExternalID: create.Request.ID}, 3)
		b.listEnvelopes(client.ListQuery{PartyEmail: testEmail}, 3)
		b.listEnvelopes(client.ListQuery{PartyEmail: "other@example.com", ExternalID: create.Request.ID})
		b.listEnvelopes(client.ListQuery{}).Page.IsComplete = false
		b.purgeEnvelope()
		b.listEnvelopes(client.ListQuery{})
		b.readEvents(1, 2, 3)
		readPurgeEvent(b)
		b.endFeed()
	}},
	{"expiry between the reads of the audit", func(b *builder, create *operation) {
		setExpiry(create)
		b.now += time.Second
		b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
		b.readEnvelope("a").IsAudit = true
		b.expireEnvelope()
		b.readEnvelope("b").IsAudit = true
	}},
	{"expiry by a forward step of the clock", func(b *builder, create *operation) {
		setExpiry(create)
		b.stepClock(time.Minute)
		b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
		b.expireEnvelope()
		b.readEvents(1, 2)
		b.listEnvelopes(client.ListQuery{PendingEmail: testEmail})
		b.auditEnvelope()
	}},
	{"expiry between a forward and a backward step of the clock", func(b *builder, create *operation) {
		setExpiry(create)
		b.stepClock(time.Minute)
		b.expireEnvelope()
		b.stepClock(-time.Minute)
		b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
		b.auditEnvelope()
	}},
	{"no expiry after a backward step of the clock", func(b *builder, create *operation) {
		setExpiry(create)
		b.stepClock(-time.Hour)
		b.now += time.Minute
		b.signEnvelope("p1")
		b.auditEnvelope()
	}},
	{"no handoff without the witness", func(b *builder, _ *operation) {
		b.readStatus("b", client.StateInSync)
		b.runDuringFault(witnessKill, func() { b.runDuringFault(siteKill, func() { refuseView(b) }) })
	}},
	{"no handoff of a site that died during a cut", func(b *builder, _ *operation) {
		b.readStatus("b", client.StateInSync)
		b.runDuringFault(linkCut, func() {})
		b.runDuringFault(siteKill, func() { refuseView(b) })
	}},
	{"rejection by an unanswered step at a destroyed site", func(b *builder, _ *operation) {
		rejectAfterLostView(b, client.CodeUnavailable, client.CodeVersionConflict, 1, "b")
	}},
	{"conflict by an expiry at a destroyed site", func(b *builder, create *operation) { rejectAfterLostExpiry(b, create, time.Second, "b") }},
	{"handoff that a pause of the survivor has delayed", func(b *builder, _ *operation) {
		b.runDuringFault(history.Fault{Kind: history.Cut, Target: "a", Peer: history.Witness}, func() {})
		b.runDuringFault(history.Fault{Kind: history.Pause, Target: "b"}, func() { b.viewEnvelope("a").Durability = client.SingleSite })
		b.viewEnvelope("b")
		b.auditEnvelope()
	}},
	{"429 for a greedy tenant", func(b *builder, create *operation) {
		b.runDuringFault(history.Fault{Kind: history.Overload, Detail: create.Tenant}, func() { setError(b.readEnvelope("a"), client.CodeOverloaded) })
	}},
	{"429 of a busy node", func(b *builder, _ *operation) {
		for range minRequestLimit {
			b.readEnvelope("a").End = time.Minute
		}
		setError(b.readEnvelope("a"), client.CodeOverloaded)
	}},
	{"another tenant gets 404", func(b *builder, _ *operation) {
		b.addOperation("a", operation{Kind: history.Read, EnvelopeID: testID, Status: http.StatusNotFound, Code: client.CodeNotFound}).Tenant = "other"
	}},
}
