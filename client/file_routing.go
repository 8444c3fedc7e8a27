package client

// This file selects a node that stores a call's file, which saves the cluster one or two transfers. The placement
// only chooses among the configured URLs, and any node serves any file. See journal/file-routing.md.

import (
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/go-json-experiment/json"
)

const (
	filePlacementPath = "/v1/file-placement"
	nodeHeaderName    = "Serafin-Node"
	// minRoutedURLCount excludes load balancers, and sites in which every node stores every file.
	minRoutedURLCount = 4
	// minRoutedCallCount is the number of calls with a file from which the request for the placement pays.
	minRoutedCallCount = 4
	// maxRoutedRepeatCount is the number of calls with one file after which all nodes share that file's load.
	maxRoutedRepeatCount = 8
	recentFileSlotCount  = 1024

	placementLifetime      = time.Minute
	placementRetryInterval = 5 * time.Second
	maxPlacementSize       = 1 << 20
)

// fileRouter holds the file placement of one site.
type fileRouter struct {
	mutex sync.Mutex
	// groups has the node names of equal ranges of hashes.
	groups        [][]string
	nextFetchTime time.Time
	callCount     uint64
	// recentFiles is direct-mapped.
	recentFiles [recentFileSlotCount]recentFile
}

type recentFile struct{ hashPrefix, callCount uint64 }

// findReplicas counts a call, and returns the names of the nodes that it should prefer. needsFetch asks the caller to fetch the placement.
func (r *fileRouter) findReplicas(fileHash Hash, now time.Time) (names []string, needsFetch bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.callCount++; r.callCount >= minRoutedCallCount && !now.Before(r.nextFetchTime) {
		r.nextFetchTime, needsFetch = now.Add(placementRetryInterval), true
	}
	prefix := binary.BigEndian.Uint64(fileHash[:])
	recent := &r.recentFiles[prefix%recentFileSlotCount]
	if recent.hashPrefix != prefix {
		*recent = recentFile{hashPrefix: prefix}
	}
	if recent.callCount++; recent.callCount > maxRoutedRepeatCount || len(r.groups) == 0 {
		return nil, needsFetch
	}
	return r.groups[(prefix>>48)*uint64(len(r.groups))>>16], needsFetch
}

func (r *fileRouter) setGroups(groups [][]string, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.groups, r.nextFetchTime = groups, now.Add(placementLifetime)
}

// selectFileNode returns a healthy node at the site of fallback that stores fileHash, or fallback.
func (c *Client) selectFileNode(fallback *node, fileHash *Hash) *node {
	site := fallback.site
	if fileHash == nil || site.fileRouter == nil {
		return fallback
	}
	replicas, needsFetch := site.fileRouter.findReplicas(*fileHash, time.Now())
	if needsFetch {
		go c.fetchFilePlacement(fallback)
	}
	return cmp.Or(site.selectReplica(replicas), fallback)
}

// selectReplica returns the node in names with the fewest running attempts. It returns nil for the share of a node
// that is avoided or not yet identified, so that the whole site takes that load.
func (p *sitePool) selectReplica(names []string) *node {
	if len(names) == 0 {
		return nil
	}
	selected := p.findHealthyNode(names[rand.IntN(len(names))])
	for _, name := range names {
		if other := p.findHealthyNode(name); selected != nil && other != nil && other.fileAttemptCount.Load() < selected.fileAttemptCount.Load() {
			selected = other
		}
	}
	return selected
}

func (p *sitePool) findHealthyNode(name string) *node {
	for _, candidate := range p.nodes {
		if known := candidate.name.Load(); known != nil && *known == name && !candidate.isAvoided.Load() {
			return candidate
		}
	}
	return nil
}

// fetchFilePlacement keeps the previous placement if it fails.
func (c *Client) fetchFilePlacement(source *node) {
	ctx, cancel := context.WithTimeout(context.Background(), placementRetryInterval)
	defer cancel()
	var placement struct {
		Groups [][]string `json:"groups"`
	}
	err := c.runAttempt(ctx, source, &call{method: http.MethodGet, path: filePlacementPath, handleResponse: func(response *http.Response) error {
		return json.UnmarshalRead(io.LimitReader(response.Body, maxPlacementSize), &placement)
	}})
	if err == nil || HasCode(err, CodeNotFound) {
		source.site.fileRouter.setGroups(placement.Groups, time.Now())
	}
}

// recordName takes the header of a response of n.
func (n *node) recordName(header http.Header) {
	if name, known := header.Get(nodeHeaderName), n.name.Load(); name != "" && (known == nil || *known != name) {
		n.name.Store(new(name))
	}
}
