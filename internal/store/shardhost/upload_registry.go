package shardhost

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
)

// Both methods carry a file key, and need cluster version 5.
const (
	// methodRecordUpload is one-way.
	methodRecordUpload = transport.MethodShardRecordUpload
	// methodFindUpload returns the key if it is recorded, and otherwise nothing.
	methodFindUpload = transport.MethodShardFindUpload
)

const (
	// An entry lasts for one to three times uploadGenerationDuration. A stale one only leaves a fetch to the peer's gate.
	uploadGenerationDuration = 5 * time.Second
	maxUploadsPerGeneration  = 8192
	findUploadTimeout        = time.Second
)

// UploadRegistry remembers the uploads that the peer site has just confirmed, each on one node of its file group.
// A shard's leader then need not cross the link to ask for such a file before it appends a step.
type UploadRegistry struct {
	router *router

	mutex             sync.Mutex
	current, previous map[ids.FileKey]bool
	rotationTime      time.Time
}

func newUploadRegistry(router *router) *UploadRegistry {
	r := &UploadRegistry{router: router}
	router.host.options.Transport.Handle(methodRecordUpload, transport.ScopeSite, func(request *transport.Request) {
		if len(request.Payload) == ids.FileKeyLength {
			r.addKey(ids.FileKey(request.Payload))
		}
	})
	router.host.options.Transport.Handle(methodFindUpload, transport.ScopeSite, func(request *transport.Request) {
		if len(request.Payload) == ids.FileKeyLength && r.hasKey(ids.FileKey(request.Payload)) {
			request.Reply(request.Payload)
		} else {
			request.Reply()
		}
	})
	return r
}

// selectNode returns 0 if no node can hold the entry of key.
func (r *UploadRegistry) selectNode(key ids.FileKey) ids.NodeID {
	options := &r.router.host.options
	if options.Transport.GetClusterVersion().IsActive(clusterversion.ExtendedRules) {
		for _, node := range options.GetMap().GetFilePlacement().Groups[key.GetGroup()].Nodes {
			if options.Liveness.IsUp(node) && !r.router.isDegraded(node) {
				return node
			}
		}
	}
	return 0
}

// RecordUpload takes a file that the peer site has confirmed as durable. It does not block.
func (r *UploadRegistry) RecordUpload(key ids.FileKey) {
	switch node := r.selectNode(key); node {
	case 0:
	case r.router.self:
		r.addKey(key)
	default:
		_ = r.router.host.options.Transport.Send(node, transport.ChannelRequest, methodRecordUpload, key[:]) // A lost entry costs a round trip.
	}
}

// findUploads calls onFound, on any goroutine, once all of files have been found.
func (r *UploadRegistry) findUploads(files []ids.FileInfo, onFound func()) {
	var foundCount atomic.Int64
	recordResult := func(isFound bool) {
		if isFound && foundCount.Add(1) == int64(len(files)) {
			onFound()
		}
	}
	for _, file := range files {
		switch node := r.selectNode(file.Key); node {
		case 0:
			return
		case r.router.self:
			recordResult(r.hasKey(file.Key))
		default:
			r.router.host.options.Transport.StartCall(node, transport.ChannelRequest, methodFindUpload, findUploadTimeout, func(reply []byte, err error) {
				recordResult(err == nil && slices.Equal(reply, file.Key[:]))
			}, file.Key[:])
		}
	}
}

func (r *UploadRegistry) addKey(key ids.FileKey) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rotateLocked()
	r.current[key] = true
}

func (r *UploadRegistry) hasKey(key ids.FileKey) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.rotateLocked()
	return r.current[key] || r.previous[key]
}

// removeAllKeys runs when the peer site returns, possibly without its files.
func (r *UploadRegistry) removeAllKeys() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.current)
	clear(r.previous)
}

func (r *UploadRegistry) rotateLocked() {
	age := time.Since(r.rotationTime)
	if age >= 2*uploadGenerationDuration {
		r.current = nil
	}
	if age >= uploadGenerationDuration || len(r.current) >= maxUploadsPerGeneration {
		r.current, r.previous, r.rotationTime = map[ids.FileKey]bool{}, r.current, time.Now()
	}
}
