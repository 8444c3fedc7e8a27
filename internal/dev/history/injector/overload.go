package injector

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/dev/history"
)

const (
	greedyFileSize = 400 << 10
	// overloadFactor is the multiple of the link's capacity that a greedy tenant offers.
	overloadFactor = 2
	// maxGreedyUploadCount bounds memory during an outage. An upload beyond it is skipped.
	maxGreedyUploadCount = 256
)

// OverloadLink uploads files of tenant at site, faster than a link of bandwidthMbit takes them, until ctx ends.
func (i *Injector) OverloadLink(ctx context.Context, tenant, site string, bandwidthMbit int) {
	now := i.recorder.GetTime()
	i.recorder.AddFault(history.Fault{Kind: history.Overload, Detail: tenant, Interval: history.Interval{Start: now, End: history.Forever}})
	defer i.endFaults("", history.Overload)
	var uploads errgroup.Group
	uploads.SetLimit(maxGreedyUploadCount)
	interval := greedyFileSize * 8 * time.Microsecond / time.Duration(overloadFactor*bandwidthMbit)
	for arrival := time.Now(); history.Sleep(ctx, time.Until(arrival)); arrival = arrival.Add(interval) {
		uploads.TryGo(func() error {
			i.recorder.UploadFile(context.WithoutCancel(ctx), i.recorder.PickTarget(tenant, site), history.NewFile(greedyFileSize))
			return nil
		})
	}
	_ = uploads.Wait() // The history has the results.
}

// overloadRandomSite uses the tenant that the workload favors, so that every other one stays below its share.
func (s *schedule) overloadRandomSite(random *rand.Rand) error {
	return s.runShared(func() error {
		ctx, cancel := context.WithTimeout(s.loadContext, drawDuration(random, minFaultDuration, maxFaultDuration))
		defer cancel()
		s.OverloadLink(ctx, s.recorder.ListTenants()[0], pickUniform(random, history.Sites...), s.OverloadedLinkMbit)
		return nil
	})
}
