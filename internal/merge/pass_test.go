package merge

import (
	"bytes"
	"context"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/envelope"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/shard"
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
