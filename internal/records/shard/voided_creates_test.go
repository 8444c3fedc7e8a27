package shard

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

// createRace is one create that both sites have appended, and neither has ingested.
type createRace struct {
	a, b  *memoryMachine
	loser VoidedCreate
	// loserRow is the encoded StoredStep of site b.
	loserRow []byte
}

func newCreateRace() createRace {
	r := createRace{a: newMemoryMachine(ids.SiteA), b: newMemoryMachine(ids.SiteB)}
	command := newLifecycleCommand(0, 0)
	r.a.commitCommand(command)
	r.b.commitCommand(command)
	r.loser = VoidedCreate{r.b.newEnvelopeKey(r.a.getFirstEnvelope().key), command.TimeUnixMicro}
	r.loserRow = r.b.rows.Get(makeStepKey(r.loser.Key, 1))
	return r
}

func (r createRace) exchangeLogs() {
	r.b.ingestLog(r.a)
	r.a.ingestLog(r.b)
}

// readSalvagedFinality damages a copy of site b, so that it has the loser's row and no record of its withdrawal.
func (r createRace) readSalvagedFinality() Finality {
	damaged := &memoryMachine{rows: r.b.rows.cloneOverlay()}
	damaged.rows.Set(makeStepKey(r.loser.Key, 1), r.loserRow)
	damaged.rows.Delete(r.loser.makeRowKey())
	return OpenReplicaCopy(damaged, r.b.options, func(ids.EnvelopeKey) [][]byte { return nil }).ReadEnvelope(r.loser.Key).Chains[0].Finalities[0]
}

func (m *memoryMachine) reportsVoided(create VoidedCreate) bool {
	return m.compareEnvelope(readHistory(m.rows, create.Key), &MergeRequest{CreateTimeUnixMicro: create.TimeUnixMicro}).IsCreateVoided
}

func (m *memoryMachine) listVoidedCreates() []VoidedCreate {
	return slices.Collect(OpenReplicaCopy(m, m.options, nil).ScanVoidedCreates)
}

func TestWithdrawalRecordSurvivesPurgeAndSeeding(t *testing.T) {
	r := newCreateRace()
	r.exchangeLogs()
	winner := r.a.getFirstEnvelope()
	r.a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_PURGE, Steps: Branch{newTombstone(nil, ids.SiteA, 0)}.EncodeSteps(), LastHash: winner.getLastHash()})
	r.exchangeLogs()
	for _, site := range []*memoryMachine{r.a, r.b} {
		require.True(t, site.getFirstEnvelope().isPurged)
		require.True(t, site.reportsVoided(r.loser))
		require.False(t, site.reportsVoided(VoidedCreate{r.loser.Key, r.loser.TimeUnixMicro + 1}), "another create with the same id")

		seeded := newMemoryMachine(site.getPeerSite())
		seed := &Seed{Page: readSeedPage(site.rows, nil), Header: seeded.header}
		seeded.header = &Header{}
		seeded.commitCommand(&Command{Seed: seed})
		require.True(t, seeded.reportsVoided(r.loser))
	}
}

func TestCreateVoidedByTakeoverIsRecordedAtBothSites(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Initial, clusterversion.Recovery} {
		r := newCreateRace()
		r.a, r.b = newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
		r.a.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
		r.a.header.ClusterVersion, r.b.header.ClusterVersion = uint32(version), uint32(version)
		r.b.commitCommand(newLifecycleCommand(0, 0))
		r.exchangeLogs()
		expectsRecord := version == clusterversion.Recovery
		require.Equal(t, expectsRecord, r.a.reportsVoided(r.loser))
		require.Equal(t, expectsRecord, r.b.reportsVoided(r.loser))
		require.Less(t, r.readSalvagedFinality(), FinalityLogged)
	}
}

func TestRestoredCreateIsNotRecordedWhenATakeoverVoidsIt(t *testing.T) {
	source, _ := newMemoryPair()
	a, b := newMemoryMachine(ids.SiteA), newMemoryMachine(ids.SiteB)
	a.commitMerge(&MergeRequest{Action: MergeAction_MERGE_ACTION_EXTEND, Steps: getEncodedSteps(source.getFirstEnvelope().steps)})
	b.commitGrant(crosssite.MarkerKind_MARKER_KIND_TAKEOVER)
	a.ingestLog(b)
	require.False(t, a.getFirstEnvelope().exists())
	require.Empty(t, a.listVoidedCreates())
}

func TestDamagedReplicaProvesItsCreateOnlyByADetach(t *testing.T) {
	detach := &Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}}
	kept, withdrawn := newCreateRace(), newCreateRace()
	kept.b.commitCommand(detach)
	require.Equal(t, FinalityFinal, kept.readSalvagedFinality())
	tentative := VoidedCreate{kept.a.getFirstEnvelope().key, kept.loser.TimeUnixMicro}
	kept.exchangeLogs()
	kept.exchangeLogs()
	require.Equal(t, []VoidedCreate{tentative, tentative}, slices.Concat(kept.a.listVoidedCreates(), kept.b.listVoidedCreates()))

	withdrawn.exchangeLogs()
	withdrawn.b.commitCommand(detach)
	require.Equal(t, FinalityVoided, withdrawn.readSalvagedFinality())
	withdrawn.b.commitCommand(&Command{ConfirmedPosition: 1})
	require.Equal(t, FinalityUnlessVoided, withdrawn.readSalvagedFinality())
}

func TestConfirmedCreateIsFinalIfIntactMirroredOrFollowedByAStep(t *testing.T) {
	a, b := newMemoryPair()
	requireFinal := func(source *memoryMachine, readLiveSteps StepReader) {
		require.Equal(t, FinalityFinal, OpenReplicaCopy(source, source.options, readLiveSteps).ReadEnvelope(source.getFirstEnvelope().key).Chains[0].Finalities[0])
	}
	readNoSteps := func(ids.EnvelopeKey) [][]byte { return nil }
	requireFinal(a, nil)
	requireFinal(b, readNoSteps)
	a.commitCommand(newLifecycleCommand(0, 2))
	requireFinal(a, readNoSteps)
}

func TestMergeRestoresOnlyCommittedWithdrawals(t *testing.T) {
	source, live := newCreateRace(), newCreateRace()
	source.b.loggedCommands = [][]byte{mustEncode(&Command{Ingest: &Ingest{IsGated: true, Records: [][]byte{source.a.rows.Get(makeLogKey(1))}}})}
	require.Empty(t, source.b.listVoidedCreates())
	source.b.loggedCommands = append(source.b.loggedCommands, mustEncode(&Command{ConfirmedPosition: 1}))
	require.Equal(t, []VoidedCreate{source.loser}, source.b.listVoidedCreates())
	source.b.loggedCommands = nil
	source.exchangeLogs()
	require.Equal(t, []VoidedCreate{source.loser}, source.b.listVoidedCreates())

	live.b = newMemoryMachine(ids.SiteB)
	request := &MergeRequest{Action: MergeAction_MERGE_ACTION_RECORD_VOIDED_CREATE, CreateTimeUnixMicro: source.loser.TimeUnixMicro}
	live.b.commitCommand(&Command{Merge: &Merge{Request: request, EnvelopeKey: source.loser.Key[:]}})
	live.exchangeLogs()
	require.True(t, live.a.reportsVoided(source.loser) && live.b.reportsVoided(source.loser))
}

func TestLoggedGrantProvesAnEarlierWithdrawalCommitted(t *testing.T) {
	source := newCreateRace()
	source.b.loggedCommands = [][]byte{
		mustEncode(&Command{Ingest: &Ingest{IsGated: true, Records: [][]byte{source.a.rows.Get(makeLogKey(1))}}}),
		mustEncode(&Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}}),
	}
	require.Empty(t, source.b.listVoidedCreates())
	detachNumber := OpenReplicaCopy(source.b, source.b.options, nil).GetHeader().Protocol.DetachNumber
	source.b.loggedCommands = append(source.b.loggedCommands, mustEncode(&Command{Transition: &Transition{GrantDetachNumber: detachNumber}}))
	require.Equal(t, []VoidedCreate{source.loser}, source.b.listVoidedCreates())
}

func TestCreateIsUnservedOnlyIfOldDisksAppendedTheDetach(t *testing.T) {
	detach := &Command{Transition: &Transition{MarkerKind: crosssite.MarkerKind_MARKER_KIND_DETACH}}
	restart := &Command{Recover: &Recover{Change: &crosssite.RecoveryChange{RunId: 1}}}
	confirm := &Command{Recover: &Recover{Change: &crosssite.RecoveryChange{Trust: new(crosssite.Trust_TRUST_CONFIRMED)}}}
	retire := &Command{Recover: &Recover{Change: &crosssite.RecoveryChange{Defect: crosssite.Defect_DEFECT_OUTDATED}}}
	for index, commands := range [][]*Command{{restart, detach, retire}, {detach, restart, retire}, {restart, detach, confirm, retire}, {restart, detach}} {
		r := newCreateRace()
		for _, command := range commands {
			r.b.commitCommand(command)
		}
		require.Equal(t, index == 0, OpenReplicaCopy(r.b, r.b.options, nil).ReadEnvelope(r.loser.Key).Chains[0].IsCreateUnserved, "case %d", index)
	}
}
