package diagnostics

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

func TestReservedBlocksDoNotMakeADiskLookFull(t *testing.T) {
	require.EqualValues(t, 44, getUsableSize(vfs.DiskUsage{TotalBytes: 252, UsedBytes: 22, AvailBytes: 22}))
}

func TestTimeLeft(t *testing.T) {
	var history backlogHistory
	startTime := time.Now()
	measureAt := func(seconds int, owed Backlog, storedCount, peerStoredCount int64, shardsLed int) *SiteReport {
		site := &SiteReport{State: storeapi.CatchingUp, Owed: owed, FilesStored: storedCount, Shards: ShardCounts{Led: shardsLed}}
		history.updateEstimate(site, &SiteReport{FilesStored: peerStoredCount}, startTime.Add(time.Duration(seconds)*time.Second))
		return site
	}
	require.Nil(t, measureAt(0, Backlog{100, 1000, 4000}, 0, 1000, 4).Rate)
	require.True(t, history.needsSecondMeasurement())

	// 20 files arrive but are not settled, and 500 live uploads reach both sites.
	site := measureAt(2, Backlog{0, 1000, 4000}, 520, 1500, 4)
	require.Equal(t, &BacklogRate{Files: 10, Bytes: 40}, site.Rate)
	require.Equal(t, new(100.0), site.SecondsLeft)

	require.Nil(t, measureAt(4, Backlog{0, 700, 2800}, 540, 1500, 3).Rate, "a shard without a leader is no progress")
	require.Nil(t, measureAt(6, Backlog{0, 700, 2800}, 540, 1500, 3).SecondsLeft, "the transfer has stalled")
	require.False(t, history.needsSecondMeasurement())
	require.Equal(t, new(24.0), measureAt(8, Backlog{0, 600, 2400}, 540, 1500, 3).SecondsLeft, "owed files that the site already had")

	site = measureAt(10, Backlog{50, 500, 2000}, 540, 1500, 3)
	require.NotNil(t, site.Rate)
	require.Nil(t, site.SecondsLeft, "the records are not falling")
	require.Nil(t, measureAt(12, Backlog{}, 1500, 1500, 4).Rate)
	require.Empty(t, history.measurements)
}

func TestHaltedShardAndFullDiskAreReported(t *testing.T) {
	node := ids.NewNodeID(ids.SiteA, 1)
	serving := shard.Condition{Summary: &shard.Summary{Header: &shard.Header{Protocol: &crosssite.State{}}}}
	sample := &siteSample{Mode: storeapi.ModeActive, Nodes: []*NodeSample{{
		NodeReport: NodeReport{Name: node, State: NodeNotReady, Witness: WitnessReachable, DiskFreeBytes: 9, DiskTotalBytes: 100},
		Conditions: []shard.Condition{serving, serving, {Summary: &shard.Summary{Shard: 1}, HaltReason: "hashes differ"}, {Summary: &shard.Summary{Shard: 2}}},
	}}}
	report := &Report{ReportedBy: node, ShardCount: 4, Sites: [2]SiteReport{
		buildSiteReport(ids.SiteA, []config.Node{{ID: node}, {ID: node + 1}}, sample, nil, 4), buildSiteReport(ids.SiteB, nil, nil, sample, 4),
	}}
	require.Equal(t, ShardCounts{Led: 3, Empty: 1, Halted: 1}, report.Sites[0].Shards)
	report.Findings = listClusterFindings(report)
	require.Equal(t, []string{"no_leader", "shard_halted", "shard_empty", "node_down", "disk_nearly_full", "under_replicated", "site_unreachable"}, listCodes(report.Findings))
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	require.Contains(t, text.String(), "Shard 1: hashes differ.")
}

func listCodes(findings []Finding) (codes []string) {
	for _, finding := range findings {
		codes = append(codes, finding.Code)
	}
	return codes
}

func TestEnvelopeFindingNamesTheRootCause(t *testing.T) {
	replicas := []ids.NodeID{1, 2, 3}
	for expectedCode, change := range map[string]func(*SiteDiagnosis){
		"purged":                func(d *SiteDiagnosis) { d.ReadResult = "purged" },
		"shard_halted":          func(d *SiteDiagnosis) { d.HaltReason = "hashes differ" },
		"no_leader":             func(d *SiteDiagnosis) { d.AnsweringReplicas = replicas[:1] },
		"shard_empty":           func(d *SiteDiagnosis) { d.IsEmpty = true },
		"files_unreadable":      func(d *SiteDiagnosis) { d.MissingFileCount = nil },
		"envelope_not_received": func(d *SiteDiagnosis) { d.IsPeerSiteGone, d.Version = true, 0 },
		"read_failed":           func(*SiteDiagnosis) {},
	} {
		healthy := SiteDiagnosis{IsReachable: true, ReadResult: readSucceeded, Replicas: replicas, AnsweringReplicas: replicas, Leader: 1, Version: 1, MissingFileCount: new(0)}
		explanation := &Explanation{Sites: [2]SiteDiagnosis{healthy, healthy}}
		require.Empty(t, listEnvelopeFindings(explanation))
		explanation.Sites[1].ReadResult = "timeout"
		change(&explanation.Sites[1])
		require.Equal(t, []string{expectedCode}, listCodes(listEnvelopeFindings(explanation)))
	}
}

func TestFormatBytes(t *testing.T) {
	for byteCount, expected := range map[float64]string{0: "0 B", 999: "999 B", 1000: "1.0 kB", 57_140_000: "57.1 MB", 1e15: "1.0 PB"} {
		require.Equal(t, expected, formatBytes(byteCount))
	}
}

func TestFencedSiteKeepsItsFindings(t *testing.T) {
	fenced := SiteReport{
		Mode: storeapi.ModeFenced, State: storeapi.Alone, Witness: WitnessUnreachable, UnderReplicated: 5, FilesLost: 1, UncoveredFileGroups: 1,
		Shards: ShardCounts{Led: 3, Empty: 1, Detached: 2},
	}
	report := &Report{ShardCount: 4, Sites: [2]SiteReport{fenced, {State: StateUnreachable}}}
	expected := []string{"site_fenced", "no_leader", "shard_empty", "files_lost", "files_uncovered", "under_replicated", "site_unreachable"}
	require.ElementsMatch(t, expected, listCodes(listClusterFindings(report)))
}
