package shard

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

const partyAddressCount, partyExternalIDCount = 5, 3

// partyFixture applies random commands, and compares lists with the stored steps.
type partyFixture struct {
	*memoryMachine
	t            *testing.T
	random       *rand.Rand
	keys         [][]byte
	requestCount int
}

func (f *partyFixture) drawEmail() string {
	return []string{fmt.Sprintf("user%d@example.com", f.random.IntN(partyAddressCount)), "USER0@example.com", ""}[max(f.random.IntN(8)-5, 0)]
}

func (f *partyFixture) drawAppend() *Append {
	f.requestCount++
	drawn := newLifecycleAppend(f.requestCount, 0)
	request := drawn.Request
	if len(f.keys) == 0 || f.random.IntN(4) == 0 {
		request.Parties = append(request.Parties, &envelope.Party{Id: "p3", Role: envelope.Role_ROLE_CC})
		for _, party := range request.Parties {
			party.Email = f.drawEmail()
		}
		request.ExternalId, f.keys = fmt.Sprint(f.random.IntN(partyExternalIDCount)), append(f.keys, drawn.EnvelopeKey)
		return drawn
	}
	drawn.EnvelopeKey, request.Parties, request.PartyId = f.keys[f.random.IntN(len(f.keys))], nil, fmt.Sprint("p", 1+f.random.IntN(3))
	switch percent := f.random.IntN(100); {
	case percent < 55:
		request.Type = envelope.StepType_STEP_TYPE_SIGN
	case percent < 80:
		request.Type, request.Email = envelope.StepType_STEP_TYPE_REASSIGN, f.drawEmail()
	case percent < 90:
		request.Type, request.PartyId = envelope.StepType_STEP_TYPE_VOID, ""
	default:
		drawn.Request, drawn.IsPurge = nil, true
	}
	return drawn
}

func (f *partyFixture) applyRandomCommands(count int) {
	for range count {
		f.commitCommand(&Command{
			ConfirmedPosition: f.header.Protocol.LogPosition, TimeUnixMicro: int64(f.requestCount / 8), Appends: []*Append{f.drawAppend(), f.drawAppend()},
		})
	}
}

// findExpectedPositions uses no index and no term. An empty externalID selects all.
func (f *partyFixture) findExpectedPositions(email, externalID string, status *envelope.Status) (positions []ListPosition) {
	for _, key := range f.keys {
		source := readHistory(f.rows, ids.EnvelopeKey(key))
		hasEmail := !source.isPurgeOrdered() && slices.ContainsFunc(source.steps, func(step historyStep) bool {
			request := step.decodeRequest()
			return strings.EqualFold(request.Email, email) || slices.ContainsFunc(request.Parties, func(party *envelope.Party) bool { return strings.EqualFold(party.Email, email) })
		})
		if hasEmail && (externalID == "" || externalID == source.state.GetExternalID()) && (status == nil || *status == source.state.GetStatus()) {
			positions = append(positions, newListPosition(source.state.GetCreateTime(), getEnvelopeSuffix(&source.key)))
		}
	}
	slices.SortFunc(positions, func(a, b ListPosition) int { return bytes.Compare(a[:], b[:]) })
	return positions
}

func (f *partyFixture) scanAllPages(email, externalID string, status *envelope.Status, limit uint32) (all []ListPosition, pageCount int) {
	tenant, emailTerm, term, end := ids.NewTenant("demo"), envelope.NewEmailTerm(email), envelope.Term{}, GetListBoundary(0)
	if externalID != "" {
		term = envelope.NewExternalIDTerm(externalID)
	}
	query := &ListQuery{
		Tenant: tenant[:], Term: term[:], PartyEmailTerm: emailTerm[:], Status: status, Limit: limit, AfterPosition: new(ListPosition)[:], BeforePosition: end[:],
	}
	for ; query.AfterPosition != nil; pageCount++ {
		require.True(f.t, query.isValid())
		positions, lastPosition := scanListRows(f.rows, query)
		require.LessOrEqual(f.t, len(positions), int(limit))
		all, query.AfterPosition = append(all, positions...), lastPosition
	}
	return all, pageCount
}

func (f *partyFixture) requireExactLists() {
	for number := range partyAddressCount {
		email := fmt.Sprintf("User%d@example.com", number)
		require.NotEmpty(f.t, f.findExpectedPositions(email, "", nil))
		for _, externalID := range []string{"", "0", "unknown"} {
			for _, status := range []*envelope.Status{nil, new(envelope.Status_STATUS_SENT), new(envelope.Status_STATUS_COMPLETED)} {
				listed, _ := f.scanAllPages(email, externalID, status, uint32(1+f.random.IntN(20)))
				require.Equal(f.t, f.findExpectedPositions(email, externalID, status), listed, "%s, external id %q, status %v", email, externalID, status)
			}
		}
	}
}

func (f *partyFixture) countListRows() (rowCount int) {
	start, end := getPrefixRange(prefixList)
	f.rows.Scan(start, end, func(_, _ []byte) bool {
		rowCount++
		return true
	})
	return rowCount
}

func newPartyFixture(t *testing.T) *partyFixture {
	return &partyFixture{memoryMachine: newMemoryMachine(ids.SiteA), t: t, random: rand.New(rand.NewPCG(1, 2))}
}

func TestPartyIndexIsExactAfterBackfillDuringWritesAndRestarts(t *testing.T) {
	f := newPartyFixture(t)
	f.header.ClusterVersion = uint32(clusterversion.FinalRules)
	f.applyRandomCommands(400)
	listed, _ := f.scanAllPages("user0@example.com", "", new(envelope.Status_STATUS_COMPLETED), 1)
	require.Empty(t, listed, "cluster version 4 has written rows of party terms")

	f.commitCommand(&Command{ClusterVersion: uint32(clusterversion.ExtendedRules)})
	commandCount := 0
	for ; !f.header.IsBackfillComplete; commandCount++ {
		f.applyRandomCommands(30)
		var err error
		f.machine, err = loadMachine(f.options, f.rows)
		require.NoError(t, err)
		f.commitCommand(&Command{AdvancesBackfill: true})
	}
	require.Greater(t, commandCount, 3)
	f.requireExactLists()
	f.applyRandomCommands(100)
	f.requireExactLists()

	for _, key := range f.keys {
		f.requestCount++
		void := newLifecycleAppend(f.requestCount, 1)
		void.EnvelopeKey, void.Request.Type, void.Request.PartyId = key, envelope.StepType_STEP_TYPE_VOID, ""
		f.commitCommand(&Command{Appends: []*Append{void, {EnvelopeKey: key, IsPurge: true}}})
	}
	require.Zero(t, f.countListRows(), "a row has outlived the purge of its envelope")
}

func TestPartyIndexFollowsRemovedSteps(t *testing.T) {
	f := newPartyFixture(t)
	f.commitCommand(&Command{AdvancesBackfill: true})
	f.applyRandomCommands(300)
	for _, key := range f.keys {
		pending := f.rows.cloneOverlay()
		f.batch = pending
		target := f.histories.getHistory(ids.EnvelopeKey(key))
		f.removeSteps(target, f.random.Uint32N(target.getVersion()+1))
		*f.rows = *pending
	}
	f.requireExactLists()
}

func TestCreateWithOnlyPendingPartiesWritesNoPartyRow(t *testing.T) {
	f := newPartyFixture(t)
	f.commitCommand(&Command{AdvancesBackfill: true})
	create := newLifecycleAppend(0, 0)
	create.Request.Parties = create.Request.Parties[:1]
	f.commitCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{create}})
	require.Equal(t, 2, f.countListRows(), "expected the rows of the zero term and of the inbox")
	listed, _ := f.scanAllPages(create.Request.Parties[0].Email, "", nil, 1)
	require.Len(t, listed, 1)
}

func TestIntersectionOfInterleavedListsEndsItsPagesEarlyAndSkipsNothing(t *testing.T) {
	const envelopeCount, email = 20 * maxIntersectionMissCount, "user@example.com"
	f := newPartyFixture(t)
	f.commitCommand(&Command{AdvancesBackfill: true})
	for number := range envelopeCount {
		create := newLifecycleAppend(number, 0)
		if number%2 == 0 {
			create.Request.ExternalId = "order"
		}
		if number%2 == 1 || number%100 == 0 {
			create.Request.Parties[number/2%2].Email = email
		}
		f.commitCommand(&Command{TimeUnixMicro: int64(1 + number), Appends: []*Append{create}})
		f.keys = append(f.keys, create.EnvelopeKey)
	}
	listed, pageCount := f.scanAllPages(email, "order", nil, MaxPageLength)
	require.Len(t, listed, 7)
	require.Equal(t, f.findExpectedPositions(email, "order", nil), listed)
	require.Greater(t, pageCount, 2)
}
