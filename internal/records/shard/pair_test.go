package shard

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/records/crosssite"
)

// sitePair is one shard with three replicas at each site, without delays or faults.
type sitePair struct {
	groups [2]*instantGroup
	events []func()

	// storesAllRows is for tests that read pages.
	storesAllRows bool

	readCount, writeCount, commandCount, messageCount int
	// maxCommandSize is the size of the largest proposed command, in bytes.
	maxCommandSize int
}

// instantGroup is the Environment and the Batch of its replicas. It stores only the header, the log and denials,
// so every envelope in use must fit in the cache. The methods of the embedded nil Environment panic.
type instantGroup struct {
	Environment
	pair     *sitePair
	site     ids.Site
	replicas [3]*Replica
	header   []byte
	log      map[string][]byte
	// isLeaderApplying selects the replica whose writes are stored.
	isLeaderApplying bool
	// frozenTime, unless zero, is the result of GetTime.
	frozenTime time.Time
	// isPeerGone is the site's verdict. Calls to the peer then fail.
	isPeerGone, isFenced bool
	// While defersConfirmations is set, ConfirmState adds its callback to deferredConfirmations.
	defersConfirmations   bool
	deferredConfirmations []func()
	// While defersGates is set, the mirror's calls of EnsureFiles add their callbacks to deferredGates.
	defersGates   bool
	deferredGates []func(error)
}

func newSitePair(t testing.TB) *sitePair { return newSitePairAtVersion(t, clusterversion.Current) }

func newSitePairAtVersion(t testing.TB, version clusterversion.Version) *sitePair {
	getVersion := func() clusterversion.Version { return version }
	sealer, err := envelope.NewSealer(newSealKey("key"))
	require.NoError(t, err)
	pair := &sitePair{}
	for site := range ids.Site(2) {
		group := &instantGroup{pair: pair, site: site, log: map[string][]byte{}}
		group.header = mustEncode(&Header{FormatVersion: formatVersion, Protocol: &crosssite.State{Site: uint32(site)}})
		for index := range group.replicas {
			group.replicas[index], err = NewReplica(Options{Site: site, Sealer: sealer, CacheSize: 8 << 20, GetClusterVersion: getVersion}, group)
			require.NoError(t, err)
		}
		group.replicas[0].SetLeader(true)
		group.postEvent(func() {})
		pair.groups[site] = group
	}
	pair.runEvents()
	return pair
}

func (p *sitePair) runEvents() {
	for index := 0; index < len(p.events); index++ {
		p.events[index]()
	}
	p.events = p.events[:0]
}

// submitCall takes an encoded Call, as from another node.
func (p *sitePair) submitCall(site ids.Site, encoded []byte) (results []*Result) {
	group := p.groups[site]
	group.postEvent(func() {
		group.replicas[0].HandleCall(decodeCall(encoded), false, func(reply *Reply) { results = reply.Results })
	})
	p.runEvents()
	return results
}

// decodeCall decodes without copying, as a node does.
func decodeCall(encoded []byte) *Call {
	call := &Call{}
	panicOnError(call.UnmarshalVTUnsafe(encoded))
	return call
}

func (g *instantGroup) postEvent(event func()) {
	g.pair.events = append(g.pair.events, event, g.replicas[0].Flush)
}

func (g *instantGroup) Get(key []byte) []byte {
	g.pair.readCount++
	if key[0] == prefixHeader {
		return g.header
	}
	return g.log[string(key)]
}

func (g *instantGroup) Scan(start, end []byte, visit func(key, value []byte) bool) {
	if g.pair.storesAllRows {
		for _, key := range slices.Sorted(maps.Keys(g.log)) {
			if key >= string(start) && key < string(end) && !visit([]byte(key), g.log[key]) {
				break
			}
		}
		return
	}
	if record := g.Get(start); record != nil {
		visit(start, record)
	}
}

func (g *instantGroup) Set(key, value []byte) {
	g.pair.writeCount++
	if g.isLeaderApplying && (g.pair.storesAllRows || key[0] == prefixLog || key[0] == prefixDenial) {
		g.log[string(key)] = bytes.Clone(value)
	}
}

func (g *instantGroup) Insert(key, value []byte) { g.Set(key, value) }

func (g *instantGroup) Delete(key []byte) {
	g.pair.writeCount++
	if g.isLeaderApplying {
		delete(g.log, string(key))
	}
}

func (g *instantGroup) DeleteRange(_, end []byte) {
	maps.DeleteFunc(g.log, func(key string, _ []byte) bool { return key < string(end) })
}

func (g *instantGroup) Propose(command []byte) {
	g.pair.commandCount++
	g.pair.maxCommandSize = max(g.pair.maxCommandSize, len(command))
	g.postEvent(func() {
		for index, replica := range g.replicas {
			g.isLeaderApplying = index == 0
			replica.Apply(g, command)
		}
	})
}

func (g *instantGroup) CallPeer(call *Call, _ time.Duration, done func(*Reply, error)) {
	g.pair.messageCount += 2
	peer := g.pair.groups[g.site.GetPeer()]
	if g.isPeerGone || peer.isPeerGone {
		g.postEvent(func() { done(nil, errPeerRefused) })
		return
	}
	peer.postEvent(func() {
		peer.replicas[0].HandleCall(decodeCall(mustEncode(call)), true, func(reply *Reply) {
			g.postEvent(func() { done(cloneMessage(reply), nil) })
		})
	})
}

func (*instantGroup) PrefetchPins([]ids.FileInfo) {}

func (g *instantGroup) PushFiles(files []ids.FileInfo, done func(error)) {
	g.EnsureFiles(files, false, ids.AnonymousCheck, done)
}

func (*instantGroup) FindConfirmedUploads([]ids.FileInfo, func()) {}

func (g *instantGroup) PinFiles(files []ids.FileInfo, done func(error)) {
	g.EnsureFiles(files, false, ids.AnonymousCheck, done)
}

func (g *instantGroup) EnsureFiles(_ []ids.FileInfo, isInFlight bool, _ ids.Check, done func(error)) {
	if isInFlight && g.defersGates {
		g.deferredGates = append(g.deferredGates, done)
		return
	}
	g.postEvent(func() { done(nil) })
}

func (*instantGroup) RequestGrant(failover.GrantRequest, func(failover.Grant)) {}

func (*instantGroup) QueryGrants(func(failover.GrantState, error)) {}

func (*instantGroup) GetRestartEpoch() uint64       { return 0 }
func (*instantGroup) IsRecoveryRequested() bool     { return false }
func (*instantGroup) IsPeerDeclaredDestroyed() bool { return false }
func (g *instantGroup) VerifyFiles(files []ids.FileInfo, _ ids.Check, done func(error)) {
	g.EnsureFiles(files, false, ids.AnonymousCheck, done)
}

func (g *instantGroup) ConfirmState(done func()) {
	if g.defersConfirmations {
		g.deferredConfirmations = append(g.deferredConfirmations, done)
	} else {
		g.postEvent(done)
	}
}

func (*instantGroup) IsFileDoubtful(ids.FileInfo) bool { return false }

func (*instantGroup) HasDoubtfulFiles() bool        { return false }
func (*instantGroup) ConfirmLeadership(done func()) { done() }
func (*instantGroup) GetPinEpoch() uint64           { return 1 }
func (*instantGroup) ScheduleFlush(time.Duration)   {}
func (g *instantGroup) IsPeerSiteGone() bool        { return g.isPeerGone }
func (g *instantGroup) IsFenced() bool              { return g.isFenced }
func (*instantGroup) IsDraining() bool              { return false }

func (g *instantGroup) GetTime() time.Time { return cmp.Or(g.frozenTime, time.Now()) }

func encodeWriteCall(appends ...*Append) []byte {
	call := &Call{Operations: &Operations{TimeoutMilliseconds: 60_000}}
	for _, requested := range appends {
		call.Operations.Operations = append(call.Operations.Operations,
			&Operation{Kind: OperationKind_OPERATION_KIND_WRITE, EnvelopeKey: requested.EnvelopeKey, Request: requested.Request, PinEpoch: 1})
	}
	return mustEncode(call)
}

// runPairBenchmark measures the shard's own work for one step, summed over six replicas and both leaders.
// Creates go to site a.
func runPairBenchmark(b *testing.B, actionSite ids.Site, stepsPerCall int, newAppend func(index int) *Append) {
	pair, calls := newSitePair(b), make([][]byte, (b.N+stepsPerCall-1)/stepsPerCall)
	sites := make([]ids.Site, len(calls))
	for callIndex := range calls {
		appends := make([]*Append, stepsPerCall)
		for index := range appends {
			appends[index] = newAppend(callIndex*stepsPerCall + index)
		}
		if calls[callIndex] = encodeWriteCall(appends...); !isCreate(appends[0].Request) {
			sites[callIndex] = actionSite
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getProcessCPUTime()
	for index, call := range calls {
		if results := pair.submitCall(sites[index], call); len(results) == 0 || !results[0].Receipt.GetIsTwoSite() {
			b.Fatalf("results are %v; expected two_site receipts", results)
		}
	}
	b.ReportMetric(float64(getProcessCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(pair.readCount)/float64(b.N), "reads/op")
	b.ReportMetric(float64(pair.writeCount)/float64(b.N), "writes/op")
	b.ReportMetric(float64(pair.commandCount)/float64(b.N), "commands/op")
	b.ReportMetric(float64(pair.messageCount)/float64(b.N), "messages/op")
}

// newMixedAppend interleaves the steps of many envelopes.
func newMixedAppend(index int) *Append {
	const openEnvelopeCount = 200
	round := index / openEnvelopeCount
	return newLifecycleAppend(round/lifecycleLength*openEnvelopeCount+index%openEnvelopeCount, round%lifecycleLength)
}

func BenchmarkPairAction(b *testing.B) { runPairBenchmark(b, ids.SiteA, 1, newMixedAppend) }

func BenchmarkPairForwardedAction(b *testing.B) { runPairBenchmark(b, ids.SiteB, 1, newMixedAppend) }

func BenchmarkPairBulkRow(b *testing.B) {
	document := newLifecycleAppend(0, 0).Request.Files
	runPairBenchmark(b, ids.SiteA, 64, func(index int) *Append {
		row := newLifecycleAppend(index, 0)
		row.Request.IsBulk, row.Request.Files, row.Request.Parties = true, document, row.Request.Parties[:1]
		return row
	})
}

func (*instantGroup) GetOperatorConfirmation() failover.OperatorConfirmation {
	return failover.ConfirmsNothing
}
