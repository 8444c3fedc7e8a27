package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// isSingleSiteAnswerExcused appends a single_site answer to the history of build.
func isSingleSiteAnswerExcused(t *testing.T, build func(*builder)) bool {
	return !slices.ContainsFunc(findViolations(t, historyCase{build: func(b *builder, _ *operation) {
		build(b)
		b.viewEnvelope("a").Durability = client.SingleSite
	}}), func(found Violation) bool { return found.Check == "single_site_needs_outage" })
}

func TestStallExcusesSingleSiteAnswersThatBeginSoonAfterIt(t *testing.T) {
	for duration, isExcused := range map[time.Duration]bool{20 * time.Second: true, 40 * time.Second: false} {
		require.Equal(t, isExcused, isSingleSiteAnswerExcused(t, func(b *builder) {
			b.Faults = append(b.Faults, history.Fault{Kind: history.Stall, Interval: history.Interval{Start: b.now, End: b.now + 250*time.Millisecond}})
			for b.now += 4 * time.Second; b.now < duration; b.now += 4 * time.Second {
				b.viewEnvelope("a").Durability = client.SingleSite
			}
		}), "duration %s", duration)
	}
}

func TestOutageExcusesNoSingleSiteAnswerAfterItsProvenEnd(t *testing.T) {
	for name, current := range map[string]struct {
		syncedSites     []string
		confirmationGap time.Duration
		isExcused       bool
	}{
		"both sites in sync":    {history.Sites, 0, false},
		"slow recovery":         {[]string{"a"}, 0, true},
		"silence after in_sync": {history.Sites, time.Second, true},
	} {
		require.Equal(t, current.isExcused, isSingleSiteAnswerExcused(t, func(b *builder) {
			b.runDuringFault(linkCut, func() {})
			for endTime := b.now + 10*time.Second; b.now < endTime; b.now += 200 * time.Millisecond {
				b.viewEnvelope("a")
			}
			for _, site := range current.syncedSites {
				b.readStatus(site, client.StateInSync)
			}
			b.now += current.confirmationGap
		}), name)
	}
}
