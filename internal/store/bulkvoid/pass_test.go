package bulkvoid

import (
	"context"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	rowCount = 3*pageLimit + 7
	sent     = envelope.Status_STATUS_SENT
)

// fakeStore lists its rows by index.
type fakeStore struct {
	mutex    sync.Mutex
	statuses []envelope.Status
	// rowDuration is the time that each void takes.
	rowDuration time.Duration
	// beforeList and beforeVoid may be nil. Their error is the result of the call.
	beforeList func(storeapi.ListQuery, *storeapi.ListPage) error
	beforeVoid func(index int) error
}

func (s *fakeStore) listEnvelopes(_ context.Context, query storeapi.ListQuery) (storeapi.ListPage, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	page := storeapi.ListPage{IsComplete: true}
	if s.beforeList != nil {
		if err := s.beforeList(query, &page); err != nil {
			return storeapi.ListPage{}, err
		}
	}
	for index, _ := strconv.Atoi(query.Cursor); index < len(s.statuses); index++ {
		if query.Status != nil && *query.Status != s.statuses[index] {
			continue
		}
		if len(page.Items) == query.Limit {
			page.NextCursor = strconv.Itoa(index)
			break
		}
		item := storeapi.ListItem{Summary: &envelope.Summary{Status: s.statuses[index]}}
		binary.BigEndian.PutUint32(item.EnvelopeID.Digest[:], uint32(index))
		page.Items = append(page.Items, item)
	}
	return page, nil
}

func (s *fakeStore) voidEnvelopes(ctx context.Context, envelopeIDs []ids.EnvelopeID) (errs []error) {
	for _, id := range envelopeIDs {
		if time.Sleep(s.rowDuration); ctx.Err() != nil {
			break
		}
		errs = append(errs, s.voidRow(int(binary.BigEndian.Uint32(id.Digest[:]))))
	}
	return errs
}

func (s *fakeStore) voidRow(index int) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.beforeVoid != nil {
		if err := s.beforeVoid(index); err != nil {
			return err
		}
	}
	if s.statuses[index].IsTerminal() {
		return problem.Errorf(problem.InvalidTransition, "terminal")
	}
	s.statuses[index] = envelope.Status_STATUS_VOIDED
	return nil
}

// runPass repeats a request after a 503, as a client does.
func (s *fakeStore) runPass(t *testing.T) (storeapi.BulkVoidReport, error) {
	cursor := ""
	for range 100 {
		startTime := time.Now()
		report, err := ContinuePass(t.Context(), Store{ListEnvelopes: s.listEnvelopes, VoidEnvelopes: s.voidEnvelopes}, []byte{1}, cursor)
		require.Less(t, time.Since(startTime), 3500*time.Millisecond)
		if problem.HasCode(err, problem.Unavailable) {
			continue
		}
		if cursor = report.NextCursor; err != nil || cursor == "" {
			return report, err
		}
		require.False(t, report.IsComplete)
	}
	require.Fail(t, "the pass does not end")
	return storeapi.BulkVoidReport{}, nil
}

func TestPassCountsEachRowOnceAndProvesCompleteness(t *testing.T) {
	type report = storeapi.BulkVoidReport
	errUnavailable, allVoided := problem.Unavailablef(problem.ReasonTimeout, "late"), report{VoidedCount: rowCount, IsComplete: true}
	for name, test := range map[string]struct {
		prepare  func(*fakeStore)
		expected report
	}{
		"one request":                 {func(*fakeStore) {}, allVoided},
		"several requests":            {func(s *fakeStore) { s.rowDuration = 700 * time.Microsecond }, allVoided},
		"a page outlasts its request": {func(s *fakeStore) { s.rowDuration = 10 * time.Millisecond }, allVoided},
		"each status": {func(s *fakeStore) {
			for status := range envelope.Status_name {
				s.statuses[pageLimit+status] = envelope.Status(status)
			}
		}, report{VoidedCount: rowCount - 3, AlreadyTerminalCount: 3, IsComplete: true}},
		"a signer and another void come first": {func(s *fakeStore) {
			s.beforeVoid = func(int) error {
				s.statuses[5], s.statuses[pageLimit+5] = envelope.Status_STATUS_COMPLETED, envelope.Status_STATUS_VOIDED
				return nil
			}
		}, report{VoidedCount: rowCount - 1, AlreadyTerminalCount: 1, IsComplete: true}},
		"unavailable rows": {func(s *fakeStore) {
			s.beforeVoid = func(index int) error { return map[int]error{0: errUnavailable}[index%pageLimit] }
		}, report{VoidedCount: rowCount - 4, UnavailableCount: 4}},
		"two of three lists fail": {func(s *fakeStore) {
			callCount := 0
			s.beforeList = func(query storeapi.ListQuery, _ *storeapi.ListPage) error {
				if callCount++; callCount%3 != 0 && (query.Status == nil || callCount < 20) {
					return errUnavailable
				}
				return nil
			}
		}, allVoided},
		"an early page is incomplete": {func(s *fakeStore) {
			s.rowDuration = 2 * time.Millisecond
			s.beforeList = func(query storeapi.ListQuery, page *storeapi.ListPage) error {
				page.IsComplete = query.Cursor != "" || query.Status != nil
				return nil
			}
		}, report{VoidedCount: rowCount}},
		"the last list is incomplete": {func(s *fakeStore) {
			s.beforeList = func(query storeapi.ListQuery, page *storeapi.ListPage) error {
				page.IsComplete = query.Status == nil || *query.Status == sent
				return nil
			}
		}, report{VoidedCount: rowCount}},
		"a new row is signed between the last lists": {func(s *fakeStore) {
			s.beforeList = func(query storeapi.ListQuery, _ *storeapi.ListPage) error {
				if query.Status != nil && len(s.statuses) == rowCount {
					s.statuses = append(s.statuses, envelope.Status_STATUS_AWAITING_SEAL)
				}
				return nil
			}
		}, report{VoidedCount: rowCount}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := &fakeStore{statuses: slices.Repeat([]envelope.Status{sent}, rowCount)}
				test.prepare(store)
				actual, err := store.runPass(t)
				require.NoError(t, err)
				require.Equal(t, test.expected, actual)
			})
		})
	}
}

func TestUnknownBulkSendNeedsCompleteLists(t *testing.T) {
	store := &fakeStore{}
	_, err := store.runPass(t)
	require.True(t, problem.HasCode(err, problem.NotFound), "%v", err)

	store.beforeList = func(_ storeapi.ListQuery, page *storeapi.ListPage) error {
		page.IsComplete = false
		return nil
	}
	report, err := store.runPass(t)
	require.NoError(t, err)
	require.Zero(t, report)
}

func FuzzCursor(f *testing.F) {
	for _, cursor := range []string{"1.2.3.true.AgAB-_", "0.0.0.false.-", "-1.0.0.false.x", "1.2.3.false.", "1.2.3.t.a b"} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		if decoded, err := decodeCursor(cursor); err != nil {
			require.True(t, problem.HasCode(err, problem.InvalidRequest))
		} else if cursor != "" {
			require.Equal(t, cursor, decoded.encodeCursor())
		}
	})
}

func TestMetadataOfAVoidHasTheLimitOfSharedMembers(t *testing.T) {
	maxSize := storeapi.GetMaxSharedSize(rowCount)
	for name, test := range map[string]struct {
		metadataSize, expectedVoidCount int
		listDuration                    time.Duration
	}{
		"atTheLimit":         {maxSize, rowCount, 0},
		"aboveTheLimit":      {maxSize + 1, 0, 0},
		"slowList":           {maxSize + 1, 0, 600 * time.Millisecond},
		"slowListAtTheLimit": {maxSize, rowCount, 600 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				fake, voidCount := &fakeStore{statuses: slices.Repeat([]envelope.Status{sent}, rowCount)}, 0
				fake.beforeVoid = func(int) error {
					voidCount++
					return nil
				}
				listEnvelopes := func(ctx context.Context, query storeapi.ListQuery) (storeapi.ListPage, error) {
					time.Sleep(test.listDuration)
					return fake.listEnvelopes(ctx, query)
				}
				store := Store{ListEnvelopes: listEnvelopes, VoidEnvelopes: fake.voidEnvelopes, MetadataSize: test.metadataSize}
				report, err := ContinuePass(t.Context(), store, []byte{1}, "")
				for report.NextCursor != "" {
					report, err = ContinuePass(t.Context(), store, []byte{1}, report.NextCursor)
				}
				require.Equal(t, test.metadataSize > maxSize, problem.HasCode(err, problem.TooLarge), err)
				require.Equal(t, test.expectedVoidCount, voidCount)
			})
		})
	}
}
