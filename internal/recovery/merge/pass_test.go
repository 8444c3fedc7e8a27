package merge

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// presentFiles is a site that has every file.
type presentFiles struct{ Files }

func (presentFiles) FindAbsent(context.Context, []ids.FileInfo) ([]ids.FileInfo, error) {
	return nil, nil
}

type emptySealKeys struct{ shard.SealKeys }

func (emptySealKeys) GetSealKeys() jose.JSONWebKeySet { return jose.JSONWebKeySet{} }

func TestMergeStagesOnlyTheFilesOfUnacknowledgedSteps(t *testing.T) {
	tenant := ids.NewTenant("demo")
	key := ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, "key", 0))
	chain := newChain(shard.FinalityFinal, shard.FinalityTentative)
	var state envelope.State
	for index, request := range []*envelope.Request{
		{Type: envelope.StepType_STEP_TYPE_CREATE, Parties: []*envelope.Party{{Id: "p1", Order: 1}, {Id: "p2", Order: 2}}},
		{Type: envelope.StepType_STEP_TYPE_SIGN, PartyId: "p1"},
	} {
		request.RequestId, request.Files = newRequestID(byte(index)), []*envelope.File{{Sha256: bytes.Repeat([]byte{byte(index)}, len(ids.Hash{})), Size: 1}}
		chain.Branch[index].Step = state.BuildUnsealedStep(key.GetID(), request, ids.SiteA, 1)
		require.NoError(t, state.ApplyStep(chain.Branch[index].Step))
	}
	p := &pass{live: &LiveSite{Files: presentFiles{}}, source: &shard.ReplicaCopy{}, sealKeys: emptySealKeys{}}
	change, err := p.planChain(t.Context(), key, chain, &shard.Comparison{})
	require.NoError(t, err)
	require.Len(t, change.MergeRequest.Steps, 2)
	signatureFile := chain.Branch[1].Step.Request.GetFileInfos(tenant)[0]
	require.Equal(t, []*shard.FileReference{shard.NewFileReference(signatureFile, false)}, change.StagedFiles)
}

func TestLossReportRestoresNoConflictingStepOfAnIntactGroup(t *testing.T) {
	const a, b = ids.SiteA, ids.SiteB
	tenant := ids.NewTenant("demo")
	key := ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(b, tenant, "key", 0))
	source := &shard.Header{Protocol: &crosssite.State{Site: uint32(b)}}
	report := &shard.LossReport{Id: 1, DeclarationScopes: []*shard.LossScope{{Site: uint32(a)}}}
	intact, undeclared := &shard.Description{Loss: report}, &shard.Description{Loss: &shard.LossReport{Id: 1}}
	repeated := &shard.Comparison{HasOtherId: true}
	differing := &shard.Comparison{CommonVersion: 1, StoredVersion: 1, LaterRequestIds: [][]byte{newRequestID(9)}}
	for name, test := range map[string]struct {
		stepSites         []ids.Site
		isRestored        bool
		description       *shard.Description
		live              *shard.Comparison
		expectedStepCount int
	}{
		"repeated create":            {[]ids.Site{b}, false, intact, repeated, 0},
		"overwritten action":         {[]ids.Site{a, b}, false, intact, differing, 0},
		"create without a conflict":  {[]ids.Site{b}, false, intact, &shard.Comparison{}, 1},
		"mirrored create":            {[]ids.Site{a}, false, intact, repeated, 1},
		"mirrored action":            {[]ids.Site{b, a}, false, intact, differing, 2},
		"mirrored successor":         {[]ids.Site{b, b, a}, false, intact, differing, 3},
		"restored create":            {[]ids.Site{b}, true, intact, repeated, 1},
		"run on unproven disks":      {[]ids.Site{b}, false, &shard.Description{Loss: report, UnprovenRunId: 7}, repeated, 1},
		"replaced group":             {[]ids.Site{b}, false, &shard.Description{Loss: report, LogPosition: new(crosssite.State).Reseed().LogPosition}, repeated, 1},
		"loss without a declaration": {[]ids.Site{b}, false, undeclared, repeated, 1},
		"action after such a loss":   {[]ids.Site{a, b}, false, undeclared, differing, 2},
	} {
		chain := newChain(slices.Repeat([]shard.Finality{shard.FinalityTentative}, len(test.stepSites))...)
		var state envelope.State
		for index, site := range test.stepSites {
			request := &envelope.Request{Type: envelope.StepType_STEP_TYPE_CREATE, Parties: []*envelope.Party{{Id: "p1", Order: 1}, {Id: "p2", Order: 1}}}
			if index > 0 {
				request = &envelope.Request{Type: envelope.StepType_STEP_TYPE_VIEW, PartyId: "p" + strconv.Itoa(index)}
			}
			request.RequestId = newRequestID(byte(index))
			chain.Branch[index].Step = state.BuildUnsealedStep(key.GetID(), request, site, 1)
			require.NoError(t, state.ApplyStep(chain.Branch[index].Step), name)
		}
		if test.isRestored {
			chain.Branch[0].Restoration = &shard.Restoration{LogSite: uint32(a)}
		}
		for _, version := range []clusterversion.Version{clusterversion.FinalRules, clusterversion.ExtendedRules} {
			source.ClusterVersion = uint32(version)
			if version == clusterversion.ExtendedRules && test.description == undeclared {
				test.expectedStepCount = 0
			}
			p := &pass{live: &LiveSite{Files: presentFiles{}}, source: &shard.ReplicaCopy{}, sealKeys: emptySealKeys{}, changes: findShardChanges(source, test.description)}
			change, err := p.planChain(t.Context(), key, chain, test.live)
			require.NoError(t, err, name)
			request := change.GetMergeRequest()
			require.Len(t, request.GetSteps(), test.expectedStepCount, "%s at version %d", name, version)
			if request != nil {
				require.Equal(t, !test.live.HasOtherId && test.live.CommonVersion == 0, request.IsCreateUnacknowledged, name)
			}
		}
	}
}
