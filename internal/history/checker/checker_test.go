package checker

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
)

// Each case begins with envelope testID, which the operation create has made at site a.
const testID = "envelope"

var (
	linkCut      = history.Fault{Kind: history.Cut, Target: "a", Peer: "b"}
	siteKill     = history.Fault{Kind: history.Kill, Target: "a"}
	siteLoss     = history.Fault{Kind: history.Destroy, Target: "a"}
	uploadedHash = client.Hash{1}
)

type historyCase struct {
	name  string
	build func(b *builder, create *operation)
}

func completeEnvelope(b *builder) {
	b.signEnvelope("p1")
	b.signEnvelope("p2")
	b.readEnvelope("a")
}

func loseStep(b *builder, durability client.Durability) {
	b.runDuringFault(linkCut, func() { b.viewEnvelope("a").Durability = durability })
	b.dropLastStep()
}

// plantedBugs holds, for each check, histories that it must refuse.
var plantedBugs = map[string][]historyCase{
	"valid_answers": {
		{"broken hash chain", func(b *builder, _ *operation) { b.readEnvelope("a").Defect = "step 1 has another hash" }},
		{"status 500", func(b *builder, _ *operation) { setError(b.readEnvelope("a"), "").Status = 500 }},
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
	"listed_files_served": {
		{"record before its file", func(b *builder, create *operation) {
			b.runDuringFault(history.Fault{Kind: history.HoldBulk}, func() {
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
		{"stale read", func(b *builder, _ *operation) { b.viewEnvelope("a"); b.readVersion("b", 1) }},
		{"stale 404", func(b *builder, _ *operation) { setError(b.readEnvelope("b"), client.CodeNotFound) }},
		{"below min_version", func(b *builder, _ *operation) { b.readEnvelope("b").MinVersion = 2 }},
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
		{"stale rejection", func(b *builder, _ *operation) {
			b.signEnvelope("p1")
			b.rejectAction(b.newRequest(client.StepSign, "p2"), client.CodeInvalidTransition)
			b.auditEnvelope()
		}},
		{"rejection by a step that never became final", func(b *builder, _ *operation) {
			setError(b.viewEnvelope("a"), client.CodeUnavailable)
			b.dropLastStep()
			request := b.newRequest(client.StepView, "p1")
			request.ExpectedVersion = 1
			b.rejectAction(request, client.CodeVersionConflict)
			b.auditEnvelope()
		}},
		{"rejection by a later step", func(b *builder, _ *operation) {
			b.rejectAction(b.newRequest(client.StepSign, "p1"), client.CodeInvalidTransition)
			b.signEnvelope("p1")
			b.auditEnvelope()
		}},
	},
	"steps_match_requests": {
		{"step of another party", func(b *builder, _ *operation) {
			b.viewEnvelope("a").Request.PartyID = "p2"
			b.auditEnvelope()
		}},
		{"expected_version ignored", func(b *builder, _ *operation) {
			b.viewEnvelope("a").Request.ExpectedVersion = 7
			b.auditEnvelope()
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
		{"second envelope after two_site", func(b *builder, create *operation) { b.applyWrite("b", "second", create.Request) }},
	},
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
		{"open envelope purged", func(b *builder, _ *operation) { b.purgeEnvelope() }},
	},
	"tenant_isolation": {
		{"foreign record", func(b *builder, _ *operation) { b.readEnvelope("a").Tenant = "other" }},
		{"foreign file", func(b *builder, create *operation) { b.downloadFile(create.Request.Files[0].Hash).Tenant = "other" }},
	},
	"single_site_needs_outage": {
		{"one dead machine", func(b *builder, _ *operation) {
			b.runDuringFault(history.Fault{Kind: history.Kill, Target: "b1"}, func() { b.viewEnvelope("a").Durability = client.SingleSite })
		}},
	},
	"single_site_ends": {
		{"3 s after a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() {})
			b.now += 3 * time.Second
			b.viewEnvelope("a").Durability = client.SingleSite
		}},
	},
	"creates_accepted": {
		{"refused in a cut", func(b *builder, _ *operation) {
			b.runDuringFault(linkCut, func() { setError(b.createEnvelope("b", "second"), client.CodeUnavailable) })
		}},
	},
	"no_unauthorized_handoff": {
		{"handoff of a site that the witness reaches", func(b *builder, _ *operation) {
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
		{"never in sync", func(b *builder, _ *operation) { b.RecoveryErrors = []string{"timeout"} }},
	},
}

// legalHistories look wrong, but are allowed.
var legalHistories = []historyCase{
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
	{"single_site step lost with its site", func(b *builder, _ *operation) {
		loseStep(b, client.SingleSite)
		b.runDuringFault(siteLoss, func() { b.viewEnvelope("b") })
		b.auditEnvelope()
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
	{"another tenant gets 404", func(b *builder, _ *operation) {
		b.addOperation("a", operation{Kind: history.Read, EnvelopeID: testID, Status: http.StatusNotFound, Code: client.CodeNotFound}).Tenant = "other"
	}},
}

// findViolations checks the case's history after a round trip through a file.
func findViolations(t *testing.T, current historyCase) []Violation {
	b := newBuilder()
	current.build(b, b.createEnvelope("a", testID))
	path := filepath.Join(t.TempDir(), "history.json.gz")
	require.NoError(t, b.Save(path))
	loaded, err := history.Load(path)
	require.NoError(t, err)
	return FindViolations(loaded)
}

func TestEachCheckFindsItsPlantedBugs(t *testing.T) {
	for _, current := range checks {
		require.NotEmpty(t, plantedBugs[current.name], current.name)
		for _, bug := range plantedBugs[current.name] {
			t.Run(current.name+"/"+bug.name, func(t *testing.T) {
				violations := findViolations(t, bug)
				require.True(t, slices.ContainsFunc(violations, func(found Violation) bool { return found.Check == current.name }), "%v", violations)
			})
		}
	}
}

func TestLegalHistoriesHaveNoViolation(t *testing.T) {
	for _, legal := range legalHistories {
		t.Run(legal.name, func(t *testing.T) { require.Empty(t, findViolations(t, legal)) })
	}
}

func TestUnrecordedFaultsExcuseOnlyChecksThatNeedFaults(t *testing.T) {
	violations := findViolations(t, historyCase{build: func(b *builder, _ *operation) {
		b.HasUnrecordedFaults = true
		b.viewEnvelope("a").Durability = client.SingleSite
		b.readVersion("b", 1)
	}})
	require.Len(t, violations, 1)
	require.Equal(t, "no_going_backwards", violations[0].Check)
}

func TestEachCheckIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/guarantees.md")
	require.NoError(t, err)
	for _, current := range checks {
		require.Contains(t, string(page), "`"+current.name+"`")
	}
}
