package shard

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
)

func TestPageOfALargeEnvelopePausesOnlyThePagesOfItsTenant(t *testing.T) {
	const nameLength = 1 << 19
	pair, create := newSitePair(t), newLifecycleAppend(0, 0)
	group := pair.groups[ids.SiteA]
	pair.storesAllRows, group.frozenTime = true, time.Now()
	pair.submitCall(ids.SiteA, encodeWriteCall(create))
	for index := range minPacedPageSize/nameLength + 1 {
		results := pair.submitCall(ids.SiteA, encodeWriteCall(&Append{EnvelopeKey: create.EnvelopeKey, Request: &envelope.Request{
			Type: envelope.StepType_STEP_TYPE_REASSIGN, RequestId: fmt.Appendf(nil, "%-16d", index), Fingerprint: make([]byte, 16), PartyId: create.Request.Parties[0].Id,
			Email: "deputy@example.com", Name: strings.Repeat("n", nameLength),
		}}))
		require.EqualValues(t, index+2, results[0].Receipt.GetVersion(), "%v", results[0].Problem)
	}
	leader, tenant := group.replicas[0], ids.EnvelopeKey(create.EnvelopeKey).GetTenant()
	isPageServed := func(tenant ids.Tenant) (isServed bool) {
		// Other envelopes evict this one between two pages.
		leader.machine.histories = newHistoryCache(leader.machine.storage, 1<<20)
		call := &Call{FeedRequest: &FeedRequest{Tenant: tenant[:], AfterPositions: []uint64{0, 0}, Limit: 1}}
		leader.HandleCall(call, false, func(reply *Reply) { isServed = reply.FeedPage != nil })
		pair.runEvents()
		return isServed
	}
	require.True(t, isPageServed(tenant))
	require.False(t, isPageServed(tenant))
	require.True(t, isPageServed(ids.NewTenant("other")))
	group.frozenTime = group.frozenTime.Add(time.Second)
	require.True(t, isPageServed(tenant))
}
