package linkproxy

import (
	"fmt"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// descriptorsPerTarget is for one source: a connection on each channel, with two sockets each.
const descriptorsPerTarget = 2 * transport.MaxConnectionsPerNode

// countWorkers returns the number of worker processes that the connections of options need, if each process may
// open descriptorLimit files. It returns 0 if half of the calling process's descriptors suffice.
func countWorkers(options Options, descriptorLimit int) (int, error) {
	siteSizes := map[ids.Site]int{}
	for id := range options.Targets {
		siteSizes[id.GetSite()]++
	}
	sourceCount, targetCount := len(options.Targets), max(siteSizes[ids.SiteA], siteSizes[ids.SiteB])+1
	if options.ForwardsInsideSites {
		targetCount = sourceCount - 1
	}
	descriptorsPerSource := targetCount * descriptorsPerTarget
	// The remaining tenth is for listeners, event loops, and connections that are being replaced.
	sourcesPerWorker := (descriptorLimit - descriptorLimit/10) / descriptorsPerSource
	switch {
	case sourceCount*descriptorsPerSource <= descriptorLimit/2:
		return 0, nil
	case sourcesPerWorker == 0:
		return 0, fmt.Errorf("the proxy needs up to %d file descriptors for each of %d processes, but the limit is %d: raise `ulimit -Hn` or lower --nodes-per-site",
			descriptorsPerSource, sourceCount, descriptorLimit)
	case options.BandwidthMbit > 0:
		return 1, nil // All connections share the router queues.
	}
	return (sourceCount + sourcesPerWorker - 1) / sourcesPerWorker, nil
}
