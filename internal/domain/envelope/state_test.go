package envelope

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

func TestCheckRequestRejections(t *testing.T) {
	e := newTestEnvelope(t, newCreate(
		newParty("first", Role_ROLE_SIGNER, 0), newParty("approver", Role_ROLE_APPROVER, 5),
		newParty("last", Role_ROLE_SIGNER, 9), newParty("copy", Role_ROLE_CC, 1)))
	e.appendStep(t, newAction(typeSign, "first"))
	voided := *e
	voided.appendStep(t, newAction(typeVoid, ""))
	expectVersion := func(version uint64) *Request { return &Request{Type: typeVoid, ExpectedVersion: &version} }

	for name, test := range map[string]struct {
		state       State
		request     *Request
		code        problem.Code
		isPermanent bool
	}{
		"no envelope":             {State{}, newAction(typeVoid, ""), problem.NotFound, false},
		"second create":           {e.State, newCreate(), problem.InvalidTransition, true},
		"unknown party":           {e.State, newAction(typeView, "unknown"), problem.InvalidRequest, true},
		"second signature":        {e.State, newAction(typeSign, "first"), problem.InvalidTransition, true},
		"decline after signing":   {e.State, newAction(typeDecline, "first"), problem.InvalidTransition, true},
		"before the turn":         {e.State, newAction(typeSign, "last"), problem.InvalidTransition, false},
		"approver signs":          {e.State, newAction(typeSign, "approver"), problem.InvalidTransition, true},
		"waiting signer approves": {e.State, newAction(typeApprove, "last"), problem.InvalidTransition, true},
		"cc declines":             {e.State, newAction(typeDecline, "copy"), problem.InvalidTransition, true},
		"version 0":               {e.State, expectVersion(0), problem.VersionConflict, true},
		"stale version":           {e.State, expectVersion(1), problem.VersionConflict, true},
		"future version":          {e.State, expectVersion(3), problem.VersionConflict, false},
		"version above 32 bits":   {e.State, expectVersion(1<<32 + 2), problem.VersionConflict, false},
		"terminal":                {voided.State, newAction(typeView, "first"), problem.InvalidTransition, true},
		"terminal, unknown party": {voided.State, newAction(typeView, "unknown"), problem.InvalidTransition, true},
		"terminal, version":       {voided.State, expectVersion(4), problem.VersionConflict, true},
	} {
		t.Run(name, func(t *testing.T) {
			err := test.state.CheckRequest(test.request, nil)
			require.NotNil(t, err)
			require.Equal(t, test.code, err.Code)
			require.Equal(t, test.isPermanent, err.IsPermanent)
		})
	}
	require.Nil(t, e.CheckRequest(expectVersion(2), nil))
}

func TestAllPartiesCanSignAtTheLimits(t *testing.T) {
	create := newCreate()
	for index := range MaxPartyCount {
		create.Parties = append(create.Parties, newParty(fmt.Sprint(index), Role_ROLE_SIGNER, 1))
	}
	e := newTestEnvelope(t, create)
	require.Equal(t, problem.TooLarge, e.CheckRequest(&Request{Type: typeView, PartyId: "0", Files: newFiles(MaxFileCount)}, nil).Code)
	e.appendStep(t, &Request{Type: typeView, PartyId: "0", Files: newFiles(MaxFileCount - 1)})
	require.Equal(t, problem.TooLarge, e.CheckRequest(&Request{Type: typeSign, PartyId: "0", Files: newFiles(1)}, nil).Code)
	for e.GetVersion() < 1800 {
		e.appendStep(t, newAction(typeView, "0"))
	}
	require.Equal(t, problem.TooLarge, e.CheckRequest(newAction(typeView, "0"), nil).Code)
	for _, party := range create.Parties {
		e.appendStep(t, newAction(typeSign, party.Id))
	}
	require.Equal(t, Status_STATUS_COMPLETED, e.GetStatus())
}

func TestBuildStepKeepsTimeMonotonic(t *testing.T) {
	e := newTestEnvelope(t, newCreate(newParty("p1", Role_ROLE_SIGNER, 1)))
	step := e.BuildStep(testID, newAction(typeView, "p1"), ids.SiteB, testTimeMicro-1, e.sealer)
	require.EqualValues(t, testTimeMicro, step.TimeUnixMicro)
}

func TestApplyStepRejectsBrokenChain(t *testing.T) {
	e := newTestEnvelope(t, newCreate(newParty("p1", Role_ROLE_SIGNER, 1)))
	for name, corruptStep := range map[string]func(*Step){
		"version":       func(step *Step) { step.Version++ },
		"previous hash": func(step *Step) { step.PreviousHash[0]++ },
		"hash length":   func(step *Step) { step.Hash = step.Hash[1:] },
		"no request":    func(step *Step) { step.Request = nil },
		"second create": func(step *Step) { step.Request.Type = typeCreate },
		"unknown party": func(step *Step) { step.Request.PartyId = "p2" },
	} {
		state := e.State
		step := state.BuildStep(testID, newAction(typeSign, "p1"), ids.SiteA, 0, e.sealer)
		corruptStep(step)
		require.Error(t, state.ApplyStep(step), name)
		require.Equal(t, e.State, state, name)
	}
	e.appendStep(t, newAction(typeVoid, ""))
	require.ErrorContains(t, e.ApplyStep(e.BuildStep(testID, newAction(typeView, "p1"), ids.SiteA, 0, e.sealer)), "terminal")
}

// routingModel restates the routing rules without any derived state.
type routingModel struct {
	parties []*Party
	outcome map[string]string
	status  string
}

func (m *routingModel) isUnfinished(party *Party) bool {
	return party.Role != Role_ROLE_CC && m.outcome[party.Id] == ""
}

func (m *routingModel) getPartyStatus(party *Party) string {
	isBlocked := slices.ContainsFunc(m.parties, func(other *Party) bool { return m.isUnfinished(other) && other.Order < party.Order })
	switch {
	case party.Role == Role_ROLE_CC:
		return "copied"
	case m.outcome[party.Id] != "":
		return m.outcome[party.Id]
	case isBlocked || m.status != "sent":
		return "waiting"
	}
	return "pending"
}

// applyAction returns whether the action is permitted.
func (m *routingModel) applyAction(stepType StepType, party *Party) bool {
	isPending := m.getPartyStatus(party) == "pending"
	switch {
	case m.status != "sent":
		return false
	case stepType == typeView:
	case stepType == typeVoid:
		m.status = "voided"
	case stepType == typeDecline && isPending:
		m.outcome[party.Id], m.status = "declined", "declined"
		return true
	case stepType == typeSign && isPending && party.Role == Role_ROLE_SIGNER:
		m.outcome[party.Id] = "signed"
	case stepType == typeApprove && isPending && party.Role == Role_ROLE_APPROVER:
		m.outcome[party.Id] = "approved"
	default:
		return false
	}
	if !slices.ContainsFunc(m.parties, m.isUnfinished) {
		m.status = "completed"
	}
	return true
}

func TestRoutingMatchesModel(t *testing.T) {
	stepTypes := append(slices.Repeat([]StepType{typeSign, typeApprove}, 10), typeView, typeView, typeDecline, typeVoid)
	orders := rapid.SampledFrom([]uint32{0, 1, 2, 7, 1<<32 - 1})
	rapid.Check(t, func(t *rapid.T) {
		parties := []*Party{newParty("signer", Role_ROLE_SIGNER, orders.Draw(t, "order"))}
		for index := range rapid.IntRange(0, 4).Draw(t, "partyCount") {
			parties = append(parties, newParty(fmt.Sprint(index), Role(rapid.IntRange(0, 2).Draw(t, "role")), orders.Draw(t, "order")))
		}
		model := &routingModel{parties: parties, outcome: map[string]string{}, status: "sent"}
		e := newTestEnvelope(t, newCreate(parties...))
		var permanentlyRejected []*Request
		for range 60 {
			party := rapid.SampledFrom(parties).Draw(t, "party")
			request := newAction(rapid.SampledFrom(stepTypes).Draw(t, "type"), party.Id)
			if request.Type == typeVoid {
				request.PartyId = ""
			}
			if !model.applyAction(request.Type, party) {
				err := e.CheckRequest(request, nil)
				require.Equal(t, problem.InvalidTransition, err.Code)
				if err.IsPermanent {
					permanentlyRejected = append(permanentlyRejected, request)
				}
				continue
			}
			e.appendStep(t, request)
			var record struct {
				Status, Seal string
				Parties      []struct{ Status string }
			}
			require.NoError(t, json.Unmarshal(e.getRecordJSON(), &record))
			require.Equal(t, model.status, record.Status)
			require.Equal(t, model.status == "completed", record.Seal != "")
			for index, party := range parties {
				require.Equal(t, model.getPartyStatus(party), record.Parties[index].Status)
			}
			for _, rejected := range permanentlyRejected {
				require.NotNil(t, e.CheckRequest(rejected, nil))
			}
		}
	})
}

func TestValidateRequest(t *testing.T) {
	signer := newParty("p1", Role_ROLE_SIGNER, 1)
	newVoid := func(count int, key, value string) *Request {
		return &Request{Type: typeVoid, Metadata: slices.Repeat([]*MetadataEntry{{Key: key, Value: value}}, count)}
	}
	atLimit := strings.Repeat("é", MaxMetadataLength/2)
	require.Nil(t, newVoid(MaxMetadataEntryCount, atLimit, atLimit).Validate())
	for expected, request := range map[string]*Request{
		"invalid_request: type is required":          {},
		"invalid_request: party_id is required":      newAction(typeView, ""),
		`invalid_request: party_id is "p1"`:          newAction(typeVoid, "p1"),
		"invalid_request: parties has no entry":      newCreate(newParty("p1", Role_ROLE_APPROVER, 1)),
		`invalid_request: parties[0].id is ""`:       newCreate(newParty("", Role_ROLE_SIGNER, 1)),
		`invalid_request: parties[0].id is "xxx`:     newCreate(newParty(strings.Repeat("x", MaxPartyIDLength+1), Role_ROLE_SIGNER, 1)),
		`invalid_request: parties[1].id is "p1", a `: newCreate(signer, signer),
		"invalid_request: documents is empty":        {Type: typeCreate, Parties: []*Party{signer}},
		"too_large: parties has 101":                 newCreate(slices.Repeat([]*Party{signer}, MaxPartyCount+1)...),
		"too_large: files has 501":                   {Type: typeVoid, Files: newFiles(MaxFileCount + 1)},
		"too_large: metadata has 51":                 newVoid(MaxMetadataEntryCount+1, "", ""),
		"too_large: metadata key":                    newVoid(1, atLimit+"x", ""),
		`too_large: metadata["k"] has 1025`:          newVoid(1, "k", atLimit+"x"),
	} {
		require.ErrorContains(t, request.Validate(), expected)
	}
}

func TestGetFileInfos(t *testing.T) {
	tenant, files := ids.NewTenant("demo"), newFiles(2)
	info := ids.FileInfo{Key: ids.NewFileKey(tenant, ids.Hash(files[0].Sha256)), Size: files[0].Size}
	require.Equal(t, []ids.FileInfo{info, info}, (&Request{Files: files}).GetFileInfos(tenant))
}

func TestRecordFitsInOneMessage(t *testing.T) {
	const maxMessageSize = 256 << 20
	var parties []*Party
	for index := range MaxPartyCount {
		parties = append(parties, newParty(fmt.Sprint("p", index), Role_ROLE_SIGNER, 1))
	}
	e, largeName := newTestEnvelope(t, newCreate(parties...)), strings.Repeat("n", 1<<20)
	reassign := &Request{Type: StepType_STEP_TYPE_REASSIGN, PartyId: "p0", Email: "p0@example.com", Name: largeName}
	recordSize := 0
	// ApplyStep does not compute hashes, which keeps the test fast.
	appendUnhashedStep := func(request *Request) {
		step := &Step{Request: request, Version: e.version + 1, PreviousHash: e.lastHash[:], Hash: make([]byte, 32), Status: Status_STATUS_SENT}
		require.NoError(t, e.ApplyStep(step))
		recordSize += step.SizeVT()
	}
	for e.CheckRequest(reassign, nil) == nil {
		appendUnhashedStep(reassign)
	}
	require.Equal(t, problem.TooLarge, e.CheckRequest(reassign, nil).Code)
	for _, party := range parties {
		sign := &Request{Type: StepType_STEP_TYPE_SIGN, PartyId: party.Id, Files: []*File{{Name: largeName}}}
		require.Nil(t, e.CheckRequest(sign, nil))
		appendUnhashedStep(sign)
	}
	require.Less(t, recordSize, maxMessageSize)
}
