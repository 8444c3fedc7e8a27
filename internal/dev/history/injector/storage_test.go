package injector

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

func TestAbsentDataIncludesTruncatedFile(t *testing.T) {
	const storedID, absentID = "0123abcd-0000001", "0123abcd-0000010"
	whole, truncated := history.TenantFile{File: history.NewFile(100)}, history.TenantFile{File: history.NewFile(100)}
	path := filepath.Join(t.TempDir(), "log")
	require.NoError(t, os.WriteFile(path, slices.Concat(whole.GetContent(), truncated.GetContent()[:90], []byte("x"+storedID)), 0o600))
	requestIDs, files := findAbsentRequests([]string{storedID, absentID}, []string{path}), findAbsentFiles([]history.TenantFile{whole, truncated}, []string{path})
	require.Equal(t, map[string]bool{absentID: true}, requestIDs)
	require.Equal(t, map[client.Hash]history.TenantFile{truncated.Hash: truncated}, files)
}

func TestEachKindOfDamageReachesEachTypeOfFile(t *testing.T) {
	names := []string{"commit.log", "000002.log", "000004.sst", "MANIFEST-000001"}
	dataDirectory, foreignDirectory := filepath.Join(t.TempDir(), "a1"), t.TempDir()
	for _, kind := range damageKinds {
		isDamaged := map[string]bool{}
		for seed := range uint64(30) {
			for _, directory := range []string{dataDirectory, dataDirectory + snapshotSuffix, foreignDirectory} {
				require.NoError(t, os.MkdirAll(directory, 0o700))
				for _, name := range names {
					require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(directory), 0o600))
				}
			}
			path, _, err := FileDamage{Kind: kind, Seed: seed, ForeignDirectory: foreignDirectory}.applyToDirectory(dataDirectory)
			require.NoError(t, err)
			content, _ := os.ReadFile(filepath.Join(dataDirectory, path))
			require.NotEqual(t, dataDirectory, string(content))
			isDamaged[path] = true
		}
		require.Len(t, isDamaged, len(names), kind)
	}
}

func TestStorageCaseIsDeterministicAndLiftsItsFaults(t *testing.T) {
	for seed := range uint64(2000) {
		nodesPerSite := 3 + int(seed%4)
		drawn := DrawStorageCase(seed, nodesPerSite)
		require.Equal(t, drawn, DrawStorageCase(seed, nodesPerSite))
		pendingCommands := map[string]bool{}
		for _, step := range drawn.steps {
			delete(pendingCommands, step.command)
			action, target, _ := strings.Cut(step.command, " ")
			switch kind := history.FaultKind(action); {
			case step.splitsSiteFault:
				delete(pendingCommands, "start "+drawn.Site)
			case kind == history.Cut:
				pendingCommands["heal"] = true
			case kind == history.Unmount:
				pendingCommands["remount "+target] = true
			case slices.Contains(history.StoppingKinds, kind):
				pendingCommands["start "+target] = true
			}
		}
		delete(pendingCommands, "start "+drawn.AbsentNode)
		require.Empty(t, pendingCommands, fmt.Sprint("seed ", seed))
	}
}

func TestOnlyRequestsFirstAnsweredAfterAKillAreLate(t *testing.T) {
	newReceipt := func(requestID string, end time.Duration) *history.Operation {
		return &history.Operation{Interval: history.Interval{End: end}, Request: &history.Request{ID: requestID}, Result: &history.Result{}}
	}
	recorded := &history.History{
		Faults: []history.Fault{
			{Kind: history.Kill, Target: "b2", Interval: history.Interval{Start: 1, End: 2}},
			{Kind: history.Kill, Target: "b3", Interval: history.Interval{Start: 5, End: history.Forever}},
		},
		Operations: []*history.Operation{newReceipt("repeated", 7), newReceipt("repeated", 4), newReceipt("repeated", 8), newReceipt("late", 6)},
	}
	require.Equal(t, map[string]bool{"repeated": false, "late": true}, listRequestsAnsweredAfterKill(recorded, "b3"))
	require.Empty(t, listRequestsAnsweredAfterKill(recorded, "b2"))
}
