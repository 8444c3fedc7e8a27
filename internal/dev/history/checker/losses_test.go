package checker

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// loseDisks records that no intact disk of site a holds writes.
func (b *builder) loseDisks(writes ...*operation) {
	loss := history.DiskLoss{Site: "a", Time: b.now, RequestIDs: map[string]bool{}}
	for _, write := range writes {
		loss.RequestIDs[write.Request.ID] = true
	}
	b.DiskLosses = append(b.DiskLosses, loss)
}

func (b *builder) refuseCursor() {
	page := b.readEvents()
	page.Status, page.Code = http.StatusBadRequest, client.CodeInvalidRequest
}

// Each case begins with the single_site step view, which a read and the feed have shown.
func TestDiskLossExcusesOnlyStepsWithoutCopy(t *testing.T) {
	cases := []struct {
		name, expectedCheck string
		build               func(b *builder, view *operation)
	}{
		{"step without a copy is replaced", "", func(b *builder, view *operation) {
			b.loseDisks(view)
			b.dropLastStep()
			b.readEnvelope("a")
			b.signEnvelope("p1")
		}},
		{"recovered step is delivered again", "feed", func(b *builder, _ *operation) { b.loseDisks(); b.readEvents(2) }},
		{"recovered step has another event id", "feed", func(b *builder, _ *operation) {
			b.loseDisks()
			b.readEvents(2).Page.Items[0].EventID = "other"
		}},
		{"cursor from before the loss is refused", "", func(b *builder, _ *operation) { b.loseDisks(); b.refuseCursor() }},
		{"cursor is refused without a loss", "valid_answers", func(b *builder, _ *operation) { b.refuseCursor() }},
		{"step from before in_sync is lost", "single_site_durability", func(b *builder, view *operation) {
			b.readStatus("a", client.StateInSync)
			b.now += requestDuration
			b.loseDisks(view)
			b.dropLastStep()
		}},
		{"chain from after the loss skips a step", "feed", func(b *builder, view *operation) {
			b.loseDisks(view)
			b.dropLastStep()
			b.signEnvelope("p1")
			b.readEvents(2).Page.PassID = "later"
		}},
		{"refusal after the loss excuses no wrong event", "feed", func(b *builder, _ *operation) {
			b.runDuringFault(siteLoss, func() { b.rejectAction(b.newRequest(client.StepView, "p1"), client.CodeUnavailable) })
			b.readEvents(1)
		}},
		{"step whose hash is on a disk is lost", "single_site_durability", func(b *builder, view *operation) {
			b.loseDisks(view)
			b.DiskLosses[0].StoredSteps = map[client.Hash]bool{view.Result.StepHash: true}
			b.dropLastStep()
		}},
		{"step with a copy is lost", "single_site_durability", func(b *builder, _ *operation) { b.loseDisks(); b.dropLastStep() }},
		{"step before the one without a copy is lost", "single_site_durability", func(b *builder, _ *operation) {
			sign := b.signEnvelope("p1")
			sign.Durability = client.SingleSite
			b.loseDisks(sign)
			b.dropLastStep()
			b.dropLastStep()
		}},
		{"two_site step is lost", "two_site_durability", func(b *builder, view *operation) {
			view.Durability = client.TwoSite
			b.loseDisks(view)
			b.dropLastStep()
		}},
		{"old version is served before the step is recovered", "no_going_backwards", func(b *builder, view *operation) {
			b.loseDisks(view)
			b.readVersion("a", 1)
		}},
	}
	for _, current := range cases {
		t.Run(current.name, func(t *testing.T) {
			violations := findViolations(t, historyCase{build: func(b *builder, _ *operation) {
				b.HasUnrecordedFaults = true
				view := b.viewEnvelope("a")
				view.Durability = client.SingleSite
				b.readEnvelope("a")
				b.readEvents(1, 2)
				current.build(b, view)
				b.auditEnvelope()
			}})
			if current.expectedCheck == "" {
				require.Empty(t, violations)
				return
			}
			require.NotEmpty(t, violations)
			require.Equal(t, current.expectedCheck, violations[0].Check)
		})
	}
}

// No read shows that the create has survived the loss, so its receipt is revoked.
func TestPurgeAfterRevokedCreateReceiptNeedsExpiresAt(t *testing.T) {
	for _, hasExpiry := range []bool{false, true} {
		violations := findViolations(t, historyCase{build: func(b *builder, create *operation) {
			b.HasUnrecordedFaults, create.Durability = true, client.SingleSite
			if hasExpiry {
				setExpiry(create)
			}
			b.now += 2 * time.Second
			b.loseDisks(create)
			b.purgeEnvelope()
		}})
		if hasExpiry {
			require.Empty(t, violations)
		} else {
			require.Len(t, violations, 1)
			require.Equal(t, "purge", violations[0].Check)
		}
	}
}
