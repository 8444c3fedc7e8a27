package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/blob"
	"serafin.example/store/internal/records/shard"
	"serafin.example/store/internal/store/shardhost"
)

const testNodeCount = 4

// sortedRows is the reference index of one shard.
type sortedRows [][]byte

func (sortedRows) Get([]byte) []byte { return nil }

func (sortedRows) Close() {}

func (r sortedRows) Scan(start, end []byte, visit func(key, value []byte) bool) {
	index, _ := slices.BinarySearchFunc(r, start, bytes.Compare)
	for index < len(r) && bytes.Compare(r[index], end) < 0 && visit(r[index], nil) {
		index++
	}
}

// sortedCopies is the pack index of one node.
type sortedCopies []ids.FileKey

func (sortedCopies) ArePacksChecked() bool { return true }

func (c sortedCopies) List(start, end ids.FileKey, limit int) (files []ids.FileInfo, err error) {
	index, _ := slices.BinarySearchFunc(c, start, ids.CompareFileKeys)
	for ; index < len(c) && len(files) < limit && ids.CompareFileKeys(c[index], end) <= 0; index++ {
		files = append(files, ids.FileInfo{Key: c[index]})
	}
	return files, nil
}

// testSite runs the listings of testNodeCount nodes on indexes in memory.
type testSite struct {
	random *rand.ChaCha8
	shards []sortedRows
	copies [testNodeCount]sortedCopies
	files  map[shard.ShortFileKey]ids.FileKey
	states map[int]shard.IndexState

	mutex          sync.Mutex
	maxListedBytes int
	restoredFiles  []ids.FileKey
}

func newTestSite(shardCount int) *testSite {
	return &testSite{random: rand.NewChaCha8([32]byte{}), shards: make([]sortedRows, shardCount), files: map[shard.ShortFileKey]ids.FileKey{}}
}

func (s *testSite) newFileKey() (key ids.FileKey) {
	_, _ = s.random.Read(key[:]) // never fails
	return key
}

func (s *testSite) addFile(key ids.FileKey, referenceCount, copyCount int) {
	short := shard.ShortenFileKey(key)
	for range referenceCount {
		start, _ := shard.GetReferenceRowRange(short, short)
		row := make([]byte, 1+shard.ReferenceLength)
		_, _ = s.random.Read(row[copy(row, start):])
		id := s.random.Uint64() % uint64(len(s.shards))
		s.shards[id], s.files[short] = append(s.shards[id], row), key
	}
	for _, node := range rand.New(s.random).Perm(testNodeCount)[:copyCount] {
		s.copies[node] = append(s.copies[node], key)
	}
}

func (s *testSite) recordListing(listing *Listing) *Listing {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maxListedBytes = max(s.maxListedBytes, len(listing.Entries))
	return listing
}

func (s *testSite) listReferences(_ context.Context, keys keyRange) (listings []*Listing, err error) {
	for node := range testNodeCount {
		var snapshots []shardhost.IndexSnapshot
		for id := node; id < len(s.shards); id += testNodeCount {
			state, isOverridden := s.states[id]
			if !isOverridden {
				state = shard.IndexComplete
			}
			if state != shard.IndexUnavailable {
				snapshots = append(snapshots, shardhost.IndexSnapshot{Snapshot: s.shards[id], Shard: ids.Shard(id), State: state})
			}
		}
		listings = append(listings, s.recordListing(listReferences(snapshots, len(s.shards), keys)))
	}
	return listings, nil
}

func (s *testSite) listCopies(_ context.Context, keys keyRange) (listings []*Listing, err error) {
	for _, index := range s.copies {
		listing, err := listCopies(index, keys)
		if err != nil {
			return nil, err
		}
		listings = append(listings, s.recordListing(listing))
	}
	return listings, nil
}

func (s *testSite) resolveReferences(_ context.Context, request *ResolveRequest) ([]*ResolveReply, error) {
	reply := &ResolveReply{}
	for id := range s.shards {
		reply.Shards = append(reply.Shards, uint32(id))
	}
	for reference := range slices.Chunk(request.References, shard.ReferenceLength) {
		if key, isFound := s.files[shard.ShortFileKey(reference)]; isFound {
			reply.FileKeys, reply.Sizes = append(reply.FileKeys, key[:]...), append(reply.Sizes, 1)
		}
	}
	return []*ResolveReply{reply}, nil
}

// runPass gives each restored file the same outcome.
func (s *testSite) runPass(ctx context.Context, laneCount int, outcome blob.RestoreOutcome, repairDeadline time.Time) (*Counts, error) {
	for _, rows := range s.shards {
		slices.SortFunc(rows, bytes.Compare)
	}
	for _, keys := range s.copies {
		slices.SortFunc(keys, ids.CompareFileKeys)
	}
	restoreFiles := func(_ context.Context, files []ids.FileInfo) ([]blob.RestoreOutcome, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, file := range files {
			s.restoredFiles = append(s.restoredFiles, file.Key)
		}
		return slices.Repeat([]blob.RestoreOutcome{outcome}, len(files)), nil
	}
	auditPage := func(ctx context.Context, _ int, keys keyRange) (*PageReply, error) {
		merged, err := mergePage(ctx, s, len(s.shards), keys)
		if err != nil {
			return nil, err
		}
		return merged.repairFiles(ctx, restoreFiles, repairDeadline)
	}
	total := &Counts{}
	return total, runPass(ctx, laneCount, auditPage, func(counts *Counts) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		total.addCounts(counts)
	})
}

func TestPassRestoresExactlyTheReferencedFilesWithTooFewCopies(t *testing.T) {
	for name, test := range map[string]struct {
		shardCount, laneCount, fileCount int
		// One file in referenceInterval is referenced.
		referenceInterval int
		hasOneHash        bool
		repairDeadline    time.Time
	}{
		"no files":                    {shardCount: 12, laneCount: 3},
		"few shards":                  {shardCount: 2, laneCount: 3, fileCount: 30_000, referenceInterval: 1, repairDeadline: time.Now().Add(time.Hour)},
		"many shards and lanes":       {shardCount: 256, laneCount: 40, fileCount: 30_000, referenceInterval: 1, repairDeadline: time.Now().Add(time.Hour)},
		"repairs end the pages":       {shardCount: 12, laneCount: 1, fileCount: 20_000, referenceInterval: 1},
		"copies end the pages":        {shardCount: 12, laneCount: 1, fileCount: 60_000, referenceInterval: 40, repairDeadline: time.Now().Add(time.Hour)},
		"many tenants share one hash": {shardCount: 12, laneCount: 3, fileCount: 60_000, referenceInterval: 40, hasOneHash: true},
	} {
		t.Run(name, func(t *testing.T) {
			site := newTestSite(test.shardCount)
			var expectedFiles []ids.FileKey
			sharedHash := site.newFileKey().GetHash()
			for index := range test.fileCount {
				key, referenceCount, copyCount := site.newFileKey(), 0, 3
				switch {
				case test.hasOneHash:
					key = ids.NewFileKey(key.GetTenant(), sharedHash)
				case index < 2: // the lowest and the highest key
					key = ids.FileKey(slices.Repeat([]byte{byte(-index)}, ids.FileKeyLength))
				}
				if index%test.referenceInterval == 0 {
					referenceCount = 1 + index%3
				}
				if index%10_000 == 0 {
					referenceCount = 10_000 // a bulk send
				}
				if index < 2 || site.random.Uint64()%20 == 0 {
					copyCount = index % 3
				}
				if site.addFile(key, referenceCount, copyCount); referenceCount > 0 && copyCount < minCopyCount {
					expectedFiles = append(expectedFiles, key)
				}
			}
			counts, err := site.runPass(t.Context(), test.laneCount, blob.RestoreSucceeded, test.repairDeadline)
			require.NoError(t, err)
			slices.SortFunc(expectedFiles, ids.CompareFileKeys)
			slices.SortFunc(site.restoredFiles, ids.CompareFileKeys)
			require.Equal(t, expectedFiles, site.restoredFiles)
			require.EqualValues(t, len(site.files), counts.ReferencedCount)
			require.EqualValues(t, len(expectedFiles), counts.RepairedCount)
			require.True(t, (&passResult{counts: counts}).isClean())
			require.LessOrEqual(t, site.maxListedBytes, copiesPerNode*shard.ShortFileKeyLength)
		})
	}
}

func TestPassCountsTheFilesThatItCannotRestore(t *testing.T) {
	for outcome, expected := range map[blob.RestoreOutcome][3]int64{blob.RestoreFailed: {1, 2, 0}, blob.RestoreLost: {0, 0, 3}, blob.RestoreGivenUp: {}} {
		site := newTestSite(4)
		for _, copyCount := range []int{0, 0, 1, 2} {
			site.addFile(site.newFileKey(), 1, copyCount)
		}
		counts, err := site.runPass(t.Context(), 2, outcome, time.Time{})
		require.NoError(t, err)
		require.Equal(t, expected, [3]int64{counts.UnrepairedCount, counts.MissingCount, counts.LostCount})
		require.Equal(t, outcome == blob.RestoreGivenUp, (&passResult{counts: counts}).isClean())
	}
}

func TestPassIsNotCleanIfTheListedReferenceOfAMissingFileIsPurged(t *testing.T) {
	site := newTestSite(4)
	site.addFile(site.newFileKey(), 2, 0)
	clear(site.files)
	counts, err := site.runPass(t.Context(), 1, blob.RestoreLost, time.Time{})
	require.NoError(t, err)
	require.Zero(t, counts.MissingCount+counts.LostCount)
	require.False(t, (&passResult{counts: counts}).isClean())
}

func TestPassNeedsEveryShard(t *testing.T) {
	site := newTestSite(12)
	site.states = map[int]shard.IndexState{7: shard.IndexUnavailable}
	_, err := site.runPass(t.Context(), 2, blob.RestoreSucceeded, time.Time{})
	require.ErrorContains(t, err, "shard 7")

	site.states[7] = shard.IndexSettled
	counts, err := site.runPass(t.Context(), 2, blob.RestoreSucceeded, time.Time{})
	require.NoError(t, err)
	require.False(t, (&passResult{counts: counts}).isClean())
}

func FuzzMessages(f *testing.F) {
	all := getLaneRange(0, 1)
	request, _ := encodeRange(all).MarshalVT()
	listing, _ := (&Listing{Entries: binary.BigEndian.AppendUint64(make([]byte, shard.ReferenceLength-8), 1), LastKey: all.last[:]}).MarshalVT()
	f.Add(request)
	f.Add(listing)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if request := new(RangeRequest); request.UnmarshalVT(encoded) == nil {
			if keys, err := decodeRange(request); err == nil {
				require.LessOrEqual(t, compareKeys(keys.first, keys.last), 0)
			}
		}
		if listing, keys := new(Listing), all; listing.UnmarshalVT(encoded) == nil {
			if references, err := mergeListings([]*Listing{listing}, shard.ReferenceLength, &keys); err == nil {
				merged := &page{last: keys.last}
				merged.findDeficits(references, nil)
				require.Len(t, merged.deficits, int(merged.referencedCount))
			}
		}
		_, _ = resolveReferences([]shardhost.IndexSnapshot{{Snapshot: sortedRows{}}}, 1, encoded) // It must not panic.
	})
}
