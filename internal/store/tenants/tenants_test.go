package tenants

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/records/shard"
)

type fakeShard struct {
	policies      map[ids.Tenant]*custody.Policy
	refusesWrites bool
}

func (f *fakeShard) submitOperation(operation *shard.Operation) (*shard.Result, error) {
	if query := operation.TenantQuery; query != nil {
		selected := slices.DeleteFunc(slices.Collect(maps.Keys(f.policies)), func(id ids.Tenant) bool { return bytes.Compare(id[:], query.Tenant) <= 0 })
		if slices.SortFunc(selected, func(a, b ids.Tenant) int { return bytes.Compare(a[:], b[:]) }); !query.IsPage {
			selected = []ids.Tenant{ids.Tenant(query.Tenant)}
		}
		page := &shard.TenantPage{HasMore: len(selected) > shard.MaxTenantPageLength}
		for _, id := range selected[:min(len(selected), shard.MaxTenantPageLength)] {
			page.Tenants = append(page.Tenants, &shard.TenantState{Usage: &custody.Usage{Tenant: id[:], EnvelopeCount: 1}, Policy: f.policies[id]})
		}
		return &shard.Result{TenantPage: page}, nil
	}
	if f.refusesWrites {
		return nil, problem.Unavailablef(problem.ReasonNoQuorum, "injected")
	}
	id := ids.Tenant(operation.EnvelopeKey)
	change, rejection := operation.Custody.ComputeChange(f.policies[id], 0)
	if rejection != nil {
		return nil, rejection
	}
	f.policies[id] = custody.Join(f.policies[id], change)
	return &shard.Result{Custody: f.policies[id]}, nil
}

func newFakeService() (*Service, []fakeShard) {
	shards := make([]fakeShard, 3)
	for index := range shards {
		shards[index].policies = map[ids.Tenant]*custody.Policy{}
	}
	return &Service{options: Options{
		ShardCount: len(shards), CheckServing: func() error { return nil }, IsPeerSiteGone: func() bool { return false }, GetAgreedTime: time.Now,
		NewPlacement: custody.NewPlacementSource().NewPlacement,
		SubmitOperation: func(_ context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
			return shards[id].submitOperation(operation)
		},
	}}, shards
}

func TestInterruptedUpdateIsReportedUntilAnyUpdateCompletesIt(t *testing.T) {
	service, shards := newFakeService()
	// A placement that the primary shard refuses reaches no other shard.
	failing := &shards[(int(service.getPrimaryShard(ids.NewTenant("acme")))+1)%len(shards)]
	for _, update := range []custody.TenantUpdate{{Holds: []string{"case"}}, {ReleasedHolds: []string{"case"}, SeenRevision: 1 << 62}} {
		update.TenantName, failing.refusesWrites = "acme", true
		_, err := service.UpdateTenant(t.Context(), update)
		require.ErrorContains(t, err, "repeat the command")
		for _, isIncomplete := range []bool{true, false} {
			tenants, _, err := service.ListTenants(t.Context(), nil)
			require.NoError(t, err)
			require.Equal(t, isIncomplete, tenants[0].IsPolicyIncomplete)
			failing.refusesWrites = false
			_, err = service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme"})
			require.NoError(t, err)
		}
		require.ElementsMatch(t, update.Holds, failing.policies[ids.NewTenant("acme")].ListHolds())
	}
}

func TestPagesHaveEachTenantOnceWithAllShards(t *testing.T) {
	service, shards := newFakeService()
	expectedCounts := map[ids.Tenant]int64{}
	for index := range 300 {
		id := ids.NewTenant(fmt.Sprint(index))
		for _, holder := range shards[index%3:][:1+index%2*(2-index%3)] {
			holder.policies[id] = &custody.Policy{TenantName: fmt.Sprint(index)}
			expectedCounts[id]++
		}
	}
	shards[0].policies[ids.AuditTenant] = nil
	counts := map[ids.Tenant]int64{}
	for cursor := []byte{}; cursor != nil; {
		tenants, nextCursor, err := service.ListTenants(t.Context(), cursor)
		require.NoError(t, err)
		for _, tenant := range tenants {
			require.NotContains(t, counts, tenant.ID)
			counts[tenant.ID] = tenant.Usage.EnvelopeCount
		}
		cursor = nextCursor
	}
	require.Equal(t, expectedCounts, counts)
}

func TestMeterKeepsTheBytesOfUploadsThatItNoLongerLists(t *testing.T) {
	m, now := &meter{}, time.Now()
	uploads := make([]upload, 2*maxMeteredUploads)
	for index := range uploads {
		uploads[index] = upload{Hash: ids.Hash{byte(index), byte(index >> 8)}, Size: 10}
	}
	m.addUploads(uploads, now)
	keys := m.listDueLookups(ids.Tenant{}, now, false)
	m.recordLookups(keys, append(make([]bool, len(keys)-1), true), now)
	byteCount, uploadCount := m.sumUploads(now, time.Second)
	require.EqualValues(t, 10*(len(uploads)-1), byteCount)
	require.LessOrEqual(t, uploadCount, maxMeteredUploads)
	byteCount, _ = m.sumUploads(now.Add(2*time.Second), time.Second)
	require.Zero(t, byteCount)
}

func TestMeterReleasesMoreListedUploadsThanItKeeps(t *testing.T) {
	m, now := &meter{}, time.Now()
	for index := range 3 * maxMeteredUploads {
		m.addUploads([]upload{{Hash: ids.Hash{byte(index), byte(index >> 8)}, Size: int64(1 + index%7)}}, now)
	}
	for _, isReferenced := range []bool{false, true} {
		keys := m.listDueLookups(ids.Tenant{}, now, true)
		m.recordLookups(keys, slices.Repeat([]bool{isReferenced}, len(keys)), now)
	}
	byteCount, _ := m.sumUploads(now, time.Second)
	require.Zero(t, byteCount)
}

func TestUpdateThatLosesToAConcurrentReleaseReportsItsOtherChanges(t *testing.T) {
	service, shards := newFakeService()
	submit := service.options.SubmitOperation
	service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
		if operation.Custody != nil && id == 0 {
			release := operation.Custody.Change.FindHold("released").NewRelease()
			shards[id].policies[ids.NewTenant("acme")] = &custody.Policy{Restrictions: []*custody.Restriction{release}}
		}
		return submit(ctx, id, operation)
	}
	_, err := service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", Holds: []string{"kept", "released"}})
	var conflict *problem.Error
	require.ErrorAs(t, err, &conflict)
	require.Equal(t, []string{"kept"}, shards[0].policies[ids.NewTenant("acme")].ListHolds())
	require.True(t, conflict.IsPartlyApplied)
}

func TestReleaseOfATenantHoldFailsIfAPlacementOutlastsIt(t *testing.T) {
	service, shards := newFakeService()
	placed, err := service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", Holds: []string{"case"}})
	require.NoError(t, err)
	late, failure := custody.TenantUpdate{TenantName: "acme", Holds: []string{"case"}}.ApplyTo(placed.Policy, service.options.NewPlacement(), 0)
	require.Nil(t, failure)
	submit := service.options.SubmitOperation
	service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
		if operation.Custody != nil {
			shards[id].policies[placed.ID] = late
		}
		return submit(ctx, id, operation)
	}
	_, err = service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", ReleasedHolds: []string{"case"}, SeenRevision: placed.Policy.GetRevision()})
	require.ErrorContains(t, err, "has ended only the earlier placements")
}

// The release reaches every shard between the late placement's read and its write.
func TestLatePlacementThatHasReadATenantHoldDoesNotOutlastItsRelease(t *testing.T) {
	service, shards := newFakeService()
	update := custody.TenantUpdate{TenantName: "acme", Holds: []string{"case"}}
	placed, err := service.UpdateTenant(t.Context(), update)
	require.NoError(t, err)
	released := custody.Join(placed.Policy, &custody.Policy{Restrictions: []*custody.Restriction{placed.Policy.FindHold("case").NewRelease()}})
	submit, once := service.options.SubmitOperation, sync.Once{}
	service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
		if operation.Custody != nil {
			once.Do(func() {
				for _, fake := range shards {
					fake.policies[placed.ID] = released
				}
			})
		}
		return submit(ctx, id, operation)
	}
	_, err = service.UpdateTenant(t.Context(), update)
	for _, fake := range shards {
		require.Empty(t, fake.policies[placed.ID].ListHolds(), "the hold is active again")
	}
	require.ErrorContains(t, err, "was released")
}

func TestLatePlacementOfAnActiveRestrictionDoesNotOutlastItsRelease(t *testing.T) {
	for name, updates := range map[string][2]custody.TenantUpdate{
		"hold":      {{TenantName: "acme", Holds: []string{"case"}}, {TenantName: "acme", ReleasedHolds: []string{"case"}}},
		"retention": {{TenantName: "acme", Retention: new(time.Hour)}, {TenantName: "acme", Retention: new(time.Duration(0)), AllowsShorterRetention: true}},
	} {
		t.Run(name, func(t *testing.T) {
			service, _ := newFakeService()
			placement, release := updates[0], updates[1]
			placed, err := service.UpdateTenant(t.Context(), placement)
			require.NoError(t, err)
			placement.SeenRevision, release.SeenRevision = placed.Policy.GetRevision(), placed.Policy.GetRevision()
			_, err = service.UpdateTenant(t.Context(), release)
			require.NoError(t, err)
			released, err := service.UpdateTenant(t.Context(), release)
			require.NoError(t, err, "the repeat of the release")

			_, err = service.UpdateTenant(t.Context(), placement)
			require.ErrorContains(t, err, "has changed since revision")
			placement.SeenRevision = released.Policy.GetRevision()
			_, err = service.UpdateTenant(t.Context(), placement)
			require.NoError(t, err, "a placement that has read the release")
		})
	}
}

// The late placement reads before the acknowledged one, so its own revision is below the one that the release has seen.
func TestReleaseOfATenantHoldEndsNoPlacementThatWasWrittenAfterItsRead(t *testing.T) {
	service, _ := newFakeService()
	update, submit := custody.TenantUpdate{TenantName: "acme", Holds: []string{"case"}}, service.options.SubmitOperation
	var seen Tenant
	service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (_ *shard.Result, err error) {
		if operation.Custody != nil && seen.Policy == nil {
			concurrent := &Service{options: service.options}
			concurrent.options.SubmitOperation, concurrent.options.NewPlacement = submit, custody.NewPlacementSource().NewPlacement
			seen, err = concurrent.UpdateTenant(ctx, update)
			require.NoError(t, err)
		}
		return submit(ctx, id, operation)
	}
	_, err := service.UpdateTenant(t.Context(), update)
	require.NoError(t, err)
	_, err = service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", ReleasedHolds: []string{"case"}, SeenRevision: seen.Policy.GetRevision()})
	require.ErrorContains(t, err, "on which the release is based")
}

func TestLatePlacementDoesNotOutlastAReleaseWithAConcurrentChange(t *testing.T) {
	for name, updates := range map[string][3]custody.TenantUpdate{
		"placement of another hold": {{Holds: []string{"x"}}, {ReleasedHolds: []string{"x"}}, {Holds: []string{"y"}}},
		"release of another hold":   {{Holds: []string{"x"}}, {ReleasedHolds: []string{"x"}}, {ReleasedHolds: []string{"z"}}},
		"shorter retention":         {{Retention: new(time.Hour)}, {Retention: new(time.Minute), AllowsShorterRetention: true}, {Holds: []string{"y"}}},
	} {
		t.Run(name, func(t *testing.T) {
			service, _ := newFakeService()
			concurrentService, submit, once := &Service{options: service.options}, service.options.SubmitOperation, sync.Once{}
			placement, release, concurrent := updates[0], updates[1], updates[2]
			placement.TenantName, release.TenantName, concurrent.TenantName = "acme", "acme", "acme"
			_, err := service.UpdateTenant(t.Context(), custody.TenantUpdate{TenantName: "acme", Holds: []string{"z"}})
			require.NoError(t, err)
			placed, err := service.UpdateTenant(t.Context(), placement)
			require.NoError(t, err)
			release.SeenRevision, concurrent.SeenRevision = placed.Policy.GetRevision(), placed.Policy.GetRevision()
			service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
				if operation.Custody != nil {
					once.Do(func() {
						changed, err := concurrentService.UpdateTenant(ctx, concurrent)
						assert.NoError(t, err)
						placement.SeenRevision = changed.Policy.GetRevision()
					})
				}
				return submit(ctx, id, operation)
			}
			released, err := service.UpdateTenant(t.Context(), release)
			require.NoError(t, err)

			_, err = service.UpdateTenant(t.Context(), placement)
			require.ErrorContains(t, err, "has changed since revision")
			placement.SeenRevision = released.Policy.GetRevision()
			_, err = service.UpdateTenant(t.Context(), placement)
			require.NoError(t, err, "a placement that has read the release")
		})
	}
}

func TestLatePlacementDoesNotOutlastTheRepeatOfAnInterruptedShortening(t *testing.T) {
	for _, retention := range []time.Duration{0, time.Minute} {
		service, shards := newFakeService()
		concurrentService, submit, once := &Service{options: service.options}, service.options.SubmitOperation, sync.Once{}
		primary := service.getPrimaryShard(ids.NewTenant("acme"))
		failing := &shards[(int(primary)+1)%len(shards)]
		placement := custody.TenantUpdate{TenantName: "acme", Retention: new(time.Hour)}
		placed, err := service.UpdateTenant(t.Context(), placement)
		require.NoError(t, err)
		service.options.SubmitOperation = func(ctx context.Context, id ids.Shard, operation *shard.Operation) (*shard.Result, error) {
			if operation.Custody != nil {
				once.Do(func() {
					changed, err := concurrentService.UpdateTenant(ctx, custody.TenantUpdate{TenantName: "acme", Holds: []string{"case"}})
					assert.NoError(t, err)
					placement.SeenRevision, failing.refusesWrites = changed.Policy.GetRevision(), true
				})
			}
			return submit(ctx, id, operation)
		}
		shortening := custody.TenantUpdate{TenantName: "acme", Retention: &retention, AllowsShorterRetention: true, SeenRevision: placed.Policy.GetRevision()}
		_, err = service.UpdateTenant(t.Context(), shortening)
		require.ErrorContains(t, err, "repeat the command")
		failing.refusesWrites = false
		shortened, err := service.UpdateTenant(t.Context(), shortening)
		require.NoError(t, err)
		require.Equal(t, retention, shortened.Policy.GetRetention())

		_, err = service.UpdateTenant(t.Context(), placement)
		require.ErrorContains(t, err, "has changed since revision", "retention %s", retention)
		placement.SeenRevision = shortened.Policy.GetRevision()
		_, err = service.UpdateTenant(t.Context(), placement)
		require.NoError(t, err, "a placement that has read the release")
	}
}
