package injector

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"serafin.example/store/internal/dev/history"
)

const (
	// floodClientCount concurrent requests exceed a second of a tenant's rate at one node, for each of FloodKinds.
	floodClientCount, floodFileSize = 48, 1 << 20
	// floodRequestDelay follows each answer. It bounds the size of the history.
	floodRequestDelay = 200 * time.Millisecond
)

// FloodKinds holds the requests that FloodNode can repeat.
var FloodKinds = []history.Kind{history.Feed, history.List, history.Download, history.Upload}

// FloodNode repeats requests of tenant at the first node of site, in a closed loop, until ctx ends.
// All transfers use one file, so that the flood does not fill the disks.
func (i *Injector) FloodNode(ctx context.Context, tenant, site string, kind history.Kind) {
	i.recorder.AddFault(history.Fault{Kind: history.Flood, Detail: tenant, Interval: history.Interval{Start: i.recorder.GetTime(), End: history.Forever}})
	defer i.endFaults("", history.Flood)
	file := history.NewFile(floodFileSize)
	var clients sync.WaitGroup
	for range floodClientCount {
		clients.Go(func() {
			for delay := time.Duration(0); history.Sleep(ctx, delay); delay = floodRequestDelay {
				target := history.Target{Tenant: tenant, Site: site, Node: i.recorder.ListNodes(site)[0].Name}
				i.sendFloodRequest(context.WithoutCancel(ctx), target, kind, file)
			}
		})
	}
	clients.Wait()
}

// sendFloodRequest also uploads file if a download does not find it, because cleanup may delete it during the flood.
func (i *Injector) sendFloodRequest(ctx context.Context, target history.Target, kind history.Kind, file history.File) {
	switch {
	case kind == history.Feed || kind == history.List:
		i.recorder.DiscardPage(ctx, target, kind)
	case kind == history.Upload || i.recorder.DownloadFile(ctx, target, file.Hash, 0).Status == http.StatusNotFound:
		i.recorder.UploadFile(ctx, target, file)
	}
}

func (s *schedule) floodRandomSite(random *rand.Rand) error {
	return s.runShared(func() error {
		ctx, cancel := context.WithTimeout(s.loadContext, drawDuration(random, minFaultDuration, maxFaultDuration))
		defer cancel()
		s.FloodNode(ctx, pickUniform(random, s.recorder.ListTenants()...), pickUniform(random, history.Sites...), pickUniform(random, FloodKinds...))
		return nil
	})
}
