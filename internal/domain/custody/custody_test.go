package custody

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/internal/base/problem"
)

func applyUpdate(t *testing.T, current *Policy, update TenantUpdate) *Policy {
	t.Helper()
	update.SeenRevision = current.GetRevision()
	next, failure := update.ApplyTo(current, NewPlacementSource().NewPlacement(), 0)
	require.Nil(t, failure)
	return next
}

func TestLateUpdateEndsNoLaterRestriction(t *testing.T) {
	first := applyUpdate(t, nil, TenantUpdate{Holds: []string{"case"}, Retention: new(time.Hour)})
	weakening := TenantUpdate{ReleasedHolds: []string{"case"}, Retention: new(time.Minute), AllowsShorterRetention: true}
	released := applyUpdate(t, first, weakening)
	require.Equal(t, []any{[]string{}, time.Minute}, []any{Join(released, first).ListHolds(), Join(released, first).GetRetention()})
	// The second placement has seen the release, or has not.
	for _, seen := range []*Policy{released, first} {
		joined := Join(applyUpdate(t, seen, TenantUpdate{Holds: []string{"case"}, Retention: new(time.Hour)}), released)
		require.Equal(t, []any{[]string{"case"}, time.Hour}, []any{joined.ListHolds(), joined.GetRetention()})
		for _, repeated := range []TenantUpdate{{ReleasedHolds: weakening.ReleasedHolds}, {Retention: weakening.Retention, AllowsShorterRetention: true}} {
			repeated.SeenRevision = first.GetRevision()
			_, failure := repeated.ApplyTo(joined, nil, 0)
			require.Equal(t, problem.VersionConflict, failure.Code)
		}
	}
}

func TestCheckHoldName(t *testing.T) {
	for _, name := range []string{"", ".", "..", "a/b", "a%2fb", " a", "a\n", "a\x00b", "\xff", strings.Repeat("a", MaxHoldNameLength+1)} {
		require.NotNil(t, CheckHoldName(name), "%q", name)
	}
	for _, name := range []string{"2027-CV-0113", "Müller v. Acme, Inc.", "50% ?#", strings.Repeat("a", MaxHoldNameLength)} {
		require.Nil(t, CheckHoldName(name), "%q", name)
	}
}

func FuzzJoinIsCommutativeAndIdempotent(f *testing.F) {
	placed := new(Policy).NewPlacement("case", 5)
	first, _ := placed.MarshalVT()
	second, _ := (&Policy{Restrictions: []*Restriction{placed.Restrictions[0].NewRelease(), {RetentionMicroseconds: 1, PlacedRevision: 1}}, QuotaBytes: 1}).MarshalVT()
	f.Add(first, second)
	f.Fuzz(func(t *testing.T, first, second []byte) {
		a, b := &Policy{}, &Policy{}
		if a.UnmarshalVT(first) != nil || b.UnmarshalVT(second) != nil || !a.IsValid() || !b.IsValid() {
			return
		}
		joined := Join(a, b)
		require.True(t, joined.IsValid() && proto.Equal(joined, Join(b, a)) && joined.Includes(a) && joined.Includes(b))
	})
}

// sampleFiles lists each of fileCount files in one shard, and every tenth in all.
func sampleFiles(seed uint64, fileCount, shardCount, sampleSize int) (shards []*Usage, exactBytes int64) {
	random, sizesByRank := rand.New(rand.NewPCG(seed, 0)), map[uint64]int64{}
	for index := range fileCount {
		hash, size := sha256.Sum256(fmt.Append(nil, index)), 1+int64(150_000*math.Exp(1.4*random.NormFloat64()))
		sizesByRank[ComputeFileRank(seed, hash[:], size)] = size
		exactBytes += size
	}
	for range shardCount {
		shards = append(shards, &Usage{})
	}
	for _, rank := range slices.Sorted(maps.Keys(sizesByRank)) {
		holders := shards
		if random.IntN(10) > 0 {
			holders = shards[random.IntN(shardCount):][:1]
		}
		for _, usage := range holders {
			if len(usage.FileRanks) < sampleSize {
				usage.FileRanks, usage.FileSizes = append(usage.FileRanks, rank), append(usage.FileSizes, sizesByRank[rank])
			} else if usage.RankLimit == nil {
				usage.RankLimit = &rank
			}
		}
	}
	return shards, exactBytes
}

func TestSumUsageCountsSharedFilesOnce(t *testing.T) {
	shards, exactBytes := sampleFiles(1, 10_000, 12, 4096)
	require.Equal(t, Total{FileBytes: exactBytes}, SumUsage(shards))
	for _, sizes := range [][2]int{{12, 4096}, {256, 512}} {
		for seed := range uint64(3) {
			shards, exactBytes = sampleFiles(seed, 200_000, sizes[0], sizes[1])
			total := SumUsage(shards)
			t.Logf("%d shards: error %+.2f%%, bound of the standard error %.2f%%", sizes[0], 100*float64(total.FileBytes-exactBytes)/float64(exactBytes), 100*total.StandardError)
			require.InEpsilon(t, exactBytes, total.FileBytes, 3*total.StandardError)
			require.Less(t, total.StandardError, 0.02)
		}
	}
}

func TestQuotaStatusAllowsUploadsUpToTheAllowance(t *testing.T) {
	status := QuotaStatus{QuotaBytes: 1000, FileBytes: 400}
	status.UnreferencedBytes[0] = 599 + MinUploadAllowance
	require.Nil(t, status.CheckUpload())
	require.Empty(t, status.DescribeExcess())
	status.FileBytes = 1 << 40
	require.NotEmpty(t, status.DescribeExcess())
	require.Equal(t, problem.QuotaExceeded, status.CheckUpload().Code)
	status.QuotaBytes = math.MaxInt64
	require.Nil(t, status.CheckUpload())
}
