// Package merge adds to the live shards whatever only a node's quarantined replicas hold, and then releases those.
//
// rules.go holds the decisions, pass.go applies them to one replica, and runner.go schedules the passes.
package merge

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-jose/go-jose/v4"
	"golang.org/x/sync/semaphore"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/recovery/quarantine"
)

const (
	methodGetInventory         = transport.MethodMergeGetInventory
	methodListSources          = transport.MethodMergeListSources
	methodCountUnderReplicated = transport.MethodMergeCountUnderReplicated
	methodReleaseDamaged       = transport.MethodMergeReleaseDamaged
)

// maxPassCount bounds the replicas that a node merges at a time.
const maxPassCount = 4

// SealKeys seals the logged commands of a replica, and verifies its stored seals.
type SealKeys interface {
	shard.SealKeys
	GetSealKeys() jose.JSONWebKeySet
}

// Options holds what a node has before its site has admitted it.
type Options struct {
	Quarantine   *quarantine.Store
	Transport    *transport.Transport
	SealKeys     SealKeys
	ClusterID    string
	ShardCount   int
	GetSiteNodes func() []ids.NodeID
	IsUp         func(ids.NodeID) bool
	// IsDiskCompared reports whether the counters show that the disk was no old copy while it had storeID.
	IsDiskCompared func(storeID uint64) bool
}

// Files is the part of blob.Service that a merge uses.
type Files interface {
	FindAbsent(context.Context, []ids.FileInfo) ([]ids.FileInfo, error)
	Resolve(context.Context, []ids.FileKey) ([]int64, error)
}

// LiveSite gives access to the running shards and files of this site.
type LiveSite struct {
	// StartCall is shardhost.Host.StartCall.
	StartCall      func(ids.Shard, *shard.Call, time.Duration, func(*shard.Reply, error))
	Files          Files
	IsPeerSiteGone func() bool
	// RecoverBundledFiles is archiver.Service.RecoverBundledFiles.
	RecoverBundledFiles func(context.Context, ids.Shard, ids.EnvelopeKey, ids.Hash, []ids.FileInfo) (adopted []ids.FileInfo, hasBundle bool, err error)
	// CountUnderReplicated is sitemap.Manager.CountUnderReplicated.
	CountUnderReplicated func(context.Context) int
}

// Service is safe for concurrent use. It stores nothing: after a restart it compares each replica again.
type Service struct {
	options Options
	// live is nil before Start.
	live        atomic.Pointer[LiveSite]
	passSlots   *semaphore.Weighted
	sourceQuery sourceQuery

	mutex  sync.Mutex
	states map[quarantine.Replica]*sourceState
}

// New answers the other nodes' queries from then on.
func New(options Options) *Service {
	s := &Service{options: options, passSlots: semaphore.NewWeighted(maxPassCount)}
	handleMethod(s, methodGetInventory, func() (Inventory, error) { return s.GetInventory(), nil })
	handleMethod(s, methodListSources, func() (sourcesByShard, error) { return s.listLocalSources(), nil })
	handleMethod(s, methodCountUnderReplicated, s.countUnderReplicated)
	s.options.Transport.MarkOperatorMethod(methodReleaseDamaged)
	handleMethod(s, methodReleaseDamaged, s.releaseDamagedSources)
	return s
}
