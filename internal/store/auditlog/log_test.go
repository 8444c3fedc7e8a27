package auditlog

import (
	"context"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

func TestFullSpoolTakesEachRepairCommandOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, err := ids.ParseNodeID("a1")
		require.NoError(t, err)
		log := Open(Options{
			Node: node, ShardCount: 1, GetTime: time.Now, FS: vfs.NewMem(), SpoolDirectories: []string{"/"},
			GetStore: func() (storeapi.Store, error) { return nil, problem.Unavailablef(problem.ReasonNoQuorum, "injected") },
		})
		defer log.Close()
		for index := range maxSpooledCount {
			log.spool.beginRequest(Record{ID: fmt.Sprint(index), Operation: "tenant_set"}, true)
		}
		_, err = log.BeginOperation(t.Context(), Record{Operation: "tenant_set"}, BeginOptions{NeedsShards: true})
		require.ErrorContains(t, err, "injected")

		for _, attempt := range []struct {
			mode    string
			outcome Outcome
		}{{"fenced", Unknown}, {"fenced", Unknown}, {"fenced", Succeeded}, {"active", Succeeded}, {"fenced", Succeeded}} {
			finish, err := log.BeginOperation(t.Context(), Record{Operation: "site_mode", Detail: attempt.mode}, BeginOptions{})
			require.NoError(t, err)
			finish(t.Context(), attempt.outcome)
		}
		require.Len(t, openSpool(log.FS, log.SpoolDirectories).entries, maxSpooledCount+3)
	})
}

// titleStore lists one envelope per title.
type titleStore struct {
	storeapi.Store
	titles []string
}

func (s titleStore) ListEnvelopes(context.Context, ids.Tenant, storeapi.ListQuery) (page storeapi.ListPage, _ error) {
	for _, title := range s.titles {
		page.Items = append(page.Items, storeapi.ListItem{Summary: &envelope.Summary{Title: title, Status: envelope.Status_STATUS_VOIDED}})
	}
	return page, nil
}

func TestMalformedRecordIsListedAsSuch(t *testing.T) {
	store := titleStore{titles: []string{`{"id":"A","node":"a1","operation":"purge"}`, "not JSON", `{"id":"B"}`, `{"id":"C","node":"a1","time":"2027-01-01T00:00:00+24:00"}`}}
	log := &Log{Options: Options{GetStore: func() (storeapi.Store, error) { return store, nil }}}
	page, err := log.ListRecords(t.Context(), Query{})
	require.NoError(t, err)
	encoded, err := json.Marshal(page)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &page))
	var operations []string
	for _, record := range page.Records {
		operations = append(operations, record.Operation)
	}
	require.Equal(t, []string{"purge", MalformedOperation, MalformedOperation, MalformedOperation}, operations)
}

func TestRefusedRetryKeepsTheUnknownOutcomeOfASharedRecord(t *testing.T) {
	records := openSpool(vfs.NewMem(), nil)
	for index := range maxSpooledCount {
		records.beginRequest(Record{ID: fmt.Sprint(index), Operation: "tenant_set"}, true)
	}
	for index, attempt := range []struct{ outcome, expected Outcome }{{Unknown, Unknown}, {Refused, Unknown}, {Succeeded, Succeeded}, {Refused, Refused}} {
		entry, _ := records.beginRequest(Record{ID: fmt.Sprint("attempt", index), Operation: "site_mode", Outcome: Unknown}, false)
		records.finishRequest(entry, attempt.outcome)
		require.Equal(t, attempt.expected, records.getRecord(entry).Outcome, "attempt %d", index)
	}
}

// indexedStore lists the envelopes by the time of their creates.
type indexedStore struct {
	storeapi.Store
	titlesByTime map[time.Time]string
}

func (s indexedStore) CreateEnvelope(_ context.Context, _ ids.Tenant, request *envelope.Request, _ []storeapi.StagedFile, _ storeapi.WriteOptions) (storeapi.Receipt, error) {
	s.titlesByTime[time.Now()] = request.Title
	return storeapi.Receipt{Durability: storeapi.TwoSite}, nil
}

func (s indexedStore) ListEnvelopes(ctx context.Context, tenant ids.Tenant, query storeapi.ListQuery) (storeapi.ListPage, error) {
	var listed titleStore
	for createTime, title := range s.titlesByTime {
		if query.CreatedFrom == nil || !createTime.Before(*query.CreatedFrom) {
			listed.titles = append(listed.titles, title)
		}
	}
	return listed.ListEnvelopes(ctx, tenant, query)
}

// The record is spooled while the clocks of its site are a day ahead.
func TestRecordFromTheFutureIsListedSinceItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, err := ids.ParseNodeID("a1")
		require.NoError(t, err)
		store, disputeEndTime := indexedStore{titlesByTime: map[time.Time]string{}}, time.Now().Add(time.Minute)
		log := Open(Options{
			Node: node, ShardCount: 1, GetTime: time.Now, FS: vfs.NewMem(), SpoolDirectories: []string{"/"}, GetStore: func() (storeapi.Store, error) { return store, nil },
			ReadLatestTime: func() (time.Time, bool) { return time.Now(), time.Now().After(disputeEndTime) },
		})
		defer log.Close()
		entry, _ := log.spool.beginRequest(Record{ID: "A", Node: node, Operation: "site_mode", Outcome: Unknown, Time: time.Now().Add(24 * time.Hour)}, false)
		log.spool.finishRequest(entry, Unknown)
		log.deliverEntry(entry)
		all, err := log.ListRecords(t.Context(), Query{})
		require.NoError(t, err)
		require.Len(t, all.Records, 1)
		recent, err := log.ListRecords(t.Context(), Query{Since: &all.Records[0].Time})
		require.NoError(t, err)
		require.Equal(t, all.Records, recent.Records)
		require.WithinRange(t, all.Records[0].Time, disputeEndTime, time.Now())
	})
}
