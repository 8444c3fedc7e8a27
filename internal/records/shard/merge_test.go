package shard

import (
	"bytes"
	"slices"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
)

type emptyRows struct{}

func (emptyRows) Get([]byte) []byte                          { return nil }
func (emptyRows) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}

// memoryMachine is a seeded machine, and the SourceReader of its rows and loggedCommands.
type memoryMachine struct {
	*machine
	rows           *overlay
	loggedCommands [][]byte
}

func newMemoryMachine(site ids.Site) *memoryMachine {
	sealer, err := envelope.NewSealer(newSealKey("key"))
	panicOnError(err)
	m := &memoryMachine{rows: newOverlay(emptyRows{})}
	m.machine, err = loadMachine(Options{Site: site, Sealer: sealer}, m.rows)
	panicOnError(err)
	m.commitCommand(&Command{ClusterVersion: uint32(clusterversion.Current), Seed: &Seed{Header: &Header{FormatVersion: formatVersion, Protocol: &crosssite.State{Site: uint32(site)}}}})
	return m
}

func (m *memoryMachine) commitCommand(command *Command) {
	pending := m.rows.cloneOverlay()
	m.applyEncoded(pending, mustEncode(command))
	*m.rows = *pending
}

func (m *memoryMachine) Get(key []byte) ([]byte, error) { return m.rows.Get(key), nil }

func (m *memoryMachine) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	m.rows.Scan(start, end, visit)
	return nil
}

func (m *memoryMachine) ScanCommands(visit func([]byte) bool) error {
	slices.Values(m.loggedCommands)(visit)
	return nil
}

func (*memoryMachine) CountCommittedCommands() int { return 0 }

func newLifecycleCommand(envelopeNumber int, stepIndexes ...int) *Command {
	command := &Command{TimeUnixMicro: 1}
	for _, index := range stepIndexes {
		command.Appends = append(command.Appends, newLifecycleAppend(envelopeNumber, index))
	}
	return command
}

func (m *memoryMachine) getFirstEnvelope() *history {
	return readHistory(m.rows, ids.EnvelopeKey(newLifecycleAppend(0, 0).EnvelopeKey))
}

// ingestLog mirrors the whole log of peer.
func (m *memoryMachine) ingestLog(peer *memoryMachine) {
	ingest := &Ingest{PreviousPosition: m.header.Protocol.MirrorPosition, IsGated: true, PeerConfirmation: peer.header.Protocol.NewConfirmation()}
	for position := ingest.PreviousPosition + 1; position <= peer.header.Protocol.LogPosition; position++ {
		ingest.Records = append(ingest.Records, peer.rows.Get(makeLogKey(position)))
	}
	m.commitCommand(&Command{Ingest: ingest})
}

func (m *memoryMachine) commitGrant(marker crosssite.MarkerKind) {
	m.commitCommand(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}})
	m.commitCommand(&Command{Transition: &Transition{GrantDetachNumber: m.header.Protocol.DetachNumber, GrantAllowsTakeover: true, MarkerKind: marker}})
}

func (m *memoryMachine) commitMerge(request *MergeRequest) {
	m.commitCommand(&Command{Merge: &Merge{Request: request, EnvelopeKey: newLifecycleAppend(0, 0).EnvelopeKey}})
}

// newMemoryPair returns both sites with the confirmed create of envelope 0.
func newMemoryPair() (a, b *memoryMachine) {
	a, b = newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
	a.commitCommand(newLifecycleCommand(0, 0))
	b.ingestLog(a)
	a.commitCommand(&Command{ConfirmedPosition: 1})
	return a, b
}

func TestExpressCopyReplacesOnlyTentativeSteps(t *testing.T) {
	for _, isFinal := range []bool{false, true} {
		a, b := newMemoryPair()
		a.commitCommand(newLifecycleCommand(0, 2))
		if isFinal {
			a.commitCommand(&Command{ConfirmedPosition: 2})
		}
		b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
		b.commitCommand(newLifecycleCommand(0, 1))
		own, copied := a.getFirstEnvelope(), b.getFirstEnvelope()
		a.commitCommand(&Command{ExpressCopies: []*ExpressCopy{{EnvelopeKey: own.key[:], Steps: getEncodedSteps(copied.steps[1:]), Position: 3}}})
		a.commitCommand(&Command{Reseed: &Reseed{}})
		_, hasOwnBranch := a.findBranch(a.getFirstEnvelope(), own.getLastHash())
		_, hasCopiedBranch := a.findBranch(a.getFirstEnvelope(), copied.getLastHash())
		require.Equal(t, []bool{isFinal, isFinal, true}, []bool{a.isForked(own.key), hasOwnBranch, hasCopiedBranch})
	}
}

func TestTakeoverOfGrantedStepKeepsItAndItsFileUntilPurge(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2, 4))
	granted := a.getFirstEnvelope()
	file := getStepFiles(granted.key, granted.steps[1:])[0]
	a.commitGrant(crosssite.MarkerKind_MARKER_KIND_UNSPECIFIED)
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	b.commitCommand(newLifecycleCommand(0, 1))
	a.ingestLog(b)
	b.ingestLog(a)
	for _, site := range []*memoryMachine{a, b} {
		require.True(t, site.isForked(granted.key))
		require.True(t, site.isReferenced(file.Key))
	}
	b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE, LastHash: granted.getLastHash()})
	a.ingestLog(b)
	require.Equal(t, granted.getLastHash(), a.getFirstEnvelope().getLastHash())
	require.Equal(t, a.getFirstEnvelope(), b.getFirstEnvelope())
	require.Zero(t, a.header.Forks.OpenCount+b.header.Forks.OpenCount)

	b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_FORK, Steps: Branch{newTombstone(nil, ids.SiteA, 0)}.EncodeSteps()})
	b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE})
	a.ingestLog(b)
	require.True(t, a.getFirstEnvelope().isPurged)
	require.False(t, a.isForked(granted.key) || a.isReferenced(file.Key))
	require.Empty(t, a.readBranchSteps(granted.key))
}

func TestSkippedBranchAndResolutionLeaveForkOpenAtBothSites(t *testing.T) {
	a, b := newMemoryPair()
	other, _ := newMemoryPair()
	other.commitCommand(newLifecycleCommand(0, 2))
	a.commitCommand(newLifecycleCommand(0, 1))
	b.ingestLog(a)
	a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_FORK, Steps: getEncodedSteps(other.getFirstEnvelope().steps)})
	a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_RESOLVE, LastHash: other.getFirstEnvelope().getLastHash()})
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	a.ingestLog(b)
	b.ingestLog(a)
	for _, site := range []*memoryMachine{a, b} {
		branches, err := ListBranches(site.readForkSteps(site.getFirstEnvelope()))
		require.NoError(t, err)
		require.Len(t, branches, 2)
		require.EqualValues(t, 1, site.header.Forks.OpenCount)
	}
}

func TestHomeRestoresUnknownEnvelopeOnlyIfItsCreateCannotArrive(t *testing.T) {
	source, _ := newMemoryPair()
	a, b := newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
	a.commitCommand(newLifecycleCommand(1, 0))
	b.ingestLog(a)
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	for _, isUnknownAtOrigin := range []bool{false, true} {
		b.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(source.getFirstEnvelope().steps), OriginMirrorPosition: b.header.Protocol.TakeoverPosition, IsUnknownAtOrigin: isUnknownAtOrigin})
		require.Equal(t, isUnknownAtOrigin, b.getFirstEnvelope().exists())
	}
}

func TestReseedVoidsStepsOfUnshippedTakeover(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 1))
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	sources := &crosssite.Sources{}
	sources.AddReplica(b.header.Protocol)
	a.commitCommand(&Command{Reseed: &Reseed{PeerSources: sources}})
	require.EqualValues(t, 1, a.getFirstEnvelope().getVersion())
	require.NotZero(t, a.header.IdEpoch, "the id of a voided create must not be used again")
}

func TestReseedTrustsOnlyATakeoverThatPrecedesTheDefect(t *testing.T) {
	const outdated, unconfirmed = crosssite.Defect_DEFECT_OUTDATED, crosssite.Trust_TRUST_UNCONFIRMED
	for recovery, expectedVersion := range map[*crosssite.Recovery]uint32{
		{Defect: outdated, Trust: crosssite.Trust_TRUST_CONFIRMED}: 2,
		{Defect: outdated, Trust: unconfirmed, WasHalted: true}:    2,
		{Defect: outdated, Trust: unconfirmed}:                     1,
	} {
		a, b := newMemoryPair()
		a.commitCommand(newLifecycleCommand(0, 1))
		b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
		followerState := cloneMessage(b.header.Protocol)
		b.header.Protocol.Recovery = recovery
		sources := &crosssite.Sources{}
		sources.AddReplica(b.header.Protocol)
		sources.AddReplica(followerState)
		a.commitCommand(&Command{Reseed: &Reseed{PeerSources: sources}})
		require.Equal(t, expectedVersion, a.getFirstEnvelope().getVersion(), recovery)
	}
}

func TestReplicaCopyReplaysLoggedCommands(t *testing.T) {
	a, b := newMemoryPair()
	a.loggedCommands = [][]byte{mustEncode(newLifecycleCommand(0, 2, 4))}
	key, replica := a.getFirstEnvelope().key, OpenReplicaCopy(a, a.options, nil)
	chain := replica.ReadEnvelope(key).Chains[0]
	require.Equal(t, []Finality{FinalityFinal, FinalityTentative, FinalityTentative}, chain.Finalities)
	require.EqualValues(t, 1, a.getFirstEnvelope().getVersion())

	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	replica.SetTakeovers(b.describeShard(nil).Takeovers)
	require.Equal(t, []Finality{FinalityFinal, FinalityVoided, FinalityVoided}, replica.ReadEnvelope(key).Chains[0].Finalities)
	require.NoError(t, replica.GetDamage())

	sealKey, steps := newSealKey("key"), chain.Branch.GetSteps()
	for index, damageStep := range []func(){func() {}, func() { steps[2].Seal = steps[2].Seal[:len(steps[2].Seal)-8] + "AAAAAAAA" }, func() { steps[1].Request.IdempotencyKey = "x" }} {
		damageStep()
		validCount, _ := envelope.VerifyChain(key.GetID(), steps, jose.JSONWebKeySet{Keys: []jose.JSONWebKey{sealKey.Public()}})
		require.Equal(t, len(steps)-index, validCount)
	}
}

func TestDamagedReplicaCopyTakesDestroyedStepsFromLiveShard(t *testing.T) {
	a, b := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2))
	a.loggedCommands = [][]byte{mustEncode(newLifecycleCommand(0, 4))}
	live := b.getFirstEnvelope()
	a.rows.Delete(makeStepKey(live.key, 1))
	replica := OpenReplicaCopy(a, a.options, func(ids.EnvelopeKey) [][]byte { return getEncodedSteps(live.steps) })
	require.Len(t, replica.ReadEnvelope(live.key).Chains[0].Branch, 3)
}

func TestReplicaCopySkipsOnlyEntriesWithEqualRunningHash(t *testing.T) {
	const laterCount = 10
	source, other := newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteA)
	for number := range checkpointInterval + laterCount {
		source.commitCommand(newLifecycleCommand(number, 0))
		other.commitCommand(newLifecycleCommand(-number, 0))
	}
	source.commitCommand(&Command{ConfirmedPosition: source.header.Protocol.LogPosition})
	for live, expectedCount := range map[*memoryMachine]int{source: laterCount, other: checkpointInterval + laterCount} {
		replica := OpenReplicaCopy(source, source.options, nil)
		replica.SkipSharedEntries(live.describeShard(replica.ListCheckpoints()).SharedCheckpoints)
		require.Len(t, slices.Collect(replica.ScanEnvelopeKeys), expectedCount)
	}
}

func FuzzDamagedReplicaCopy(f *testing.F) {
	intact, _ := newMemoryPair()
	intact.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_FORK, Steps: Branch{newTombstone(nil, ids.SiteA, 0)}.EncodeSteps()})
	intact.commitCommand(newLifecycleCommand(1, 0, 1, 2))
	intact.rows.Scan(nil, []byte{0xff}, func(key, value []byte) bool {
		f.Add(bytes.Clone(key), bytes.Clone(value), mustEncode(newLifecycleCommand(1, 4)))
		return true
	})
	f.Fuzz(func(_ *testing.T, key, value, command []byte) {
		damaged := &memoryMachine{rows: intact.rows.cloneOverlay(), loggedCommands: [][]byte{command}}
		damaged.rows.Set(key, value)
		replica, live := OpenReplicaCopy(damaged, intact.options, nil), newMemoryMachine(ids.SiteA)
		replica.SetTakeovers(replica.ListCheckpoints())
		replica.ReadEvents(replica.ScanEnvelopeKeys)
		_, _ = slices.Collect(replica.ScanUploads), slices.Collect(replica.ScanVoidedCreates)
		for key := range replica.ScanEnvelopeKeys {
			for _, chain := range replica.ReadEnvelope(key).Chains {
				_, _ = envelope.VerifyChain(key.GetID(), chain.Branch.GetSteps(), jose.JSONWebKeySet{})
				if request := (&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: chain.Branch.EncodeSteps()}); request.isValid() {
					live.commitCommand(&Command{Merge: &Merge{Request: request, EnvelopeKey: key[:]}})
				}
			}
		}
	})
}

func TestPurgeRowsEachIdentifyThePurgedBranch(t *testing.T) {
	a, _ := newMemoryPair()
	a.commitCommand(newLifecycleCommand(0, 2, 4))
	live := a.getFirstEnvelope()
	a.commitCommand(&Command{TimeUnixMicro: 100, Appends: []*Append{{EnvelopeKey: live.key[:], IsPurge: true}}})
	for index, step := range live.steps {
		a.rows.Delete(makeStepKey(live.key, uint32(index+1)))
		a.rows.Delete(appendFeedKey(nil, live.key.GetTenant(), step.location.Site, step.location.Position))
	}
	replica := OpenReplicaCopy(a, a.options, func(ids.EnvelopeKey) [][]byte { return getEncodedSteps(live.steps) })
	events := replica.ReadEvents(replica.ScanEnvelopeKeys)[live.key]
	require.Len(t, events, 1)
	for _, event := range append(events, replica.ReadEnvelope(live.key).PurgeEvent) {
		require.Equal(t, live.getVersion()+1, event.GetVersion())
		require.Equal(t, live.state.GetLastTime(), event.GetPreviousTimeUnixMicro())
	}
}

func TestHomeRestoresNoUnacknowledgedCreateWhoseKeyHasAnotherEnvelope(t *testing.T) {
	source, _ := newMemoryPair()
	restored := source.getFirstEnvelope()
	for isUnacknowledged, expectedCount := range map[bool]int{true: 1, false: 2} {
		pair := newSitePair(t)
		pair.storesAllRows = true
		repeat, key := newCreateCall(ids.SiteB)
		require.NotNil(t, pair.submitCall(ids.SiteB, mustEncode(repeat))[0].Receipt)
		request := &MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(restored.steps), IsCreateUnacknowledged: isUnacknowledged}
		merge := &Operation{Kind: OperationKind_OPERATION_KIND_MERGE, EnvelopeKey: restored.key[:], MergeRequest: request}
		repeat.Operations.Operations = []*Operation{merge}
		require.Equal(t, isUnacknowledged, pair.submitCall(ids.SiteA, mustEncode(repeat))[0].MergeResult.GetComparison().GetHasOtherId())
		require.Len(t, pair.groups[ids.SiteA].replicas[0].machine.histories.listCreated(key), expectedCount)
	}
}

func TestRestoredStepWithoutAPositionHasNoOriginalOne(t *testing.T) {
	source, _ := newMemoryPair()
	source.commitCommand(newLifecycleCommand(0, 1))
	steps := getEncodedSteps(source.getFirstEnvelope().steps)
	view := mustDecode[StoredStep](steps[1])
	view.Position = 0
	a, b := newMemoryPair()
	a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: [][]byte{steps[0], mustEncode(view)}})
	b.ingestLog(a)
	for _, site := range []*memoryMachine{a, b} {
		events := scanFeedRows(site.rows, site.getFirstEnvelope().key.GetTenant(), ids.SiteA, 1, 2)
		require.Len(t, events, 1)
		require.Zero(t, events[0].Row.OriginalPosition)
	}
}
