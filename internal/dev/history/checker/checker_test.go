package checker

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// Each case begins with envelope testID, which the operation create has made at site a.
const testID = "envelope"

var (
	linkCut      = history.Fault{Kind: history.Cut, Target: "a", Peer: "b"}
	oneWayCut    = history.Fault{Kind: history.Cut, Target: "b", Peer: "a", IsOneWay: true}
	bulkHold     = history.Fault{Kind: history.HoldBulk}
	siteKill     = history.Fault{Kind: history.Kill, Target: "a"}
	siteRollback = history.Fault{Kind: history.Rollback, Target: "a"}
	siteLoss     = history.Fault{Kind: history.Destroy, Target: "a"}
	nodeKill     = history.Fault{Kind: history.Kill, Target: "b2"}
	witnessKill  = history.Fault{Kind: history.Kill, Target: history.Witness}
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

// setExpiry makes the envelope overdue from one second on.
func setExpiry(create *operation) { create.Request.ExpiresAt = testStartTime.Add(time.Second) }

func readPurgeEvent(b *builder) {
	event := &b.readEvents(len(b.results[testID])).Page.Items[0]
	event.Version, event.Type, event.EventID = event.Version+1, client.StepPurge, "purge"
}

func refuseView(b *builder) { setError(b.viewEnvelope("b"), client.CodeUnavailable) }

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

func TestShortStallExcusesNoLateSingleSiteAnswer(t *testing.T) {
	violations := findViolations(t, historyCase{build: func(b *builder, _ *operation) {
		b.Faults = append(b.Faults, history.Fault{Kind: history.Stall, Interval: history.Interval{Start: b.now, End: b.now + 250*time.Millisecond}})
		b.now += 25 * time.Second
		b.viewEnvelope("a").Durability = client.SingleSite
	}})
	require.True(t, slices.ContainsFunc(violations, func(found Violation) bool { return !found.IsTiming }), "only warnings: %v", violations)
}

func TestEachCheckIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../../docs/guarantees.md")
	require.NoError(t, err)
	for _, current := range checks {
		require.True(t, strings.Contains(string(page), "`"+current.name+"`"), current.name)
	}
}

// rejectAfterLostView lets site b reject a view after one that got viewCode and is lost, and then destroys destroyedSite.
func rejectAfterLostView(b *builder, viewCode, rejectionCode client.Code, expectedVersion int, destroyedSite string) {
	setError(b.viewEnvelope("a"), viewCode)
	b.dropLastStep()
	request := b.newRequest(client.StepView, "p1")
	request.ExpectedVersion = expectedVersion
	b.rejectAction(request, rejectionCode)
	b.runDuringFault(history.Fault{Kind: history.Destroy, Target: destroyedSite}, func() { b.auditEnvelope() })
}

// rejectAfterLostExpiry lets site b report a version conflict after delay, and destroys destroyedSite. The envelope expires only after a further read.
func rejectAfterLostExpiry(b *builder, create *operation, delay time.Duration, destroyedSite string) {
	setExpiry(create)
	b.now += delay
	request := b.newRequest(client.StepView, "p1")
	request.ExpectedVersion = 1
	b.rejectAction(request, client.CodeVersionConflict)
	b.runDuringFault(history.Fault{Kind: history.Destroy, Target: destroyedSite}, func() {})
	b.readEnvelope("a")
	b.now += time.Second
	b.expireEnvelope()
	b.auditEnvelope()
}

// createAtBothSites makes two envelopes from two concurrent attempts of one create.
func createAtBothSites(b *builder) {
	request := b.newRequest(client.StepCreate, "")
	b.applyWrite("a", "second", request).End += time.Second
	b.applyWrite("b", "third", request)
}

func refuseCreateAfterRestart(b *builder) {
	b.runDuringFault(history.Fault{Kind: history.Kill, Target: "b"}, func() {})
	b.readStatus("b", client.StateCatchingUp).ShardsUnavailable = 1
	b.now += 3 * settleTime
	setError(b.createEnvelope("b", "second"), client.CodeUnavailable)
}

// refuseAfterWitnessRestart kills site a delay after a start of the witness, and lets site b refuse a view.
func refuseAfterWitnessRestart(b *builder, delay time.Duration) {
	b.runDuringFault(witnessKill, func() {})
	b.now += delay
	b.readStatus("b", client.StateInSync)
	b.runDuringFault(siteKill, func() { b.now += settleTime; refuseView(b) })
}
