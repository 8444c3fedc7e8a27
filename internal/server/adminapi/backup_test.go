package adminapi

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/backupapi"
)

func TestBackupTimeIsNotAheadOfAnyLocation(t *testing.T) {
	now := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	startTime := now.Add(-time.Second)
	for name, test := range map[string]struct{ earliestTime, expectedTime time.Time }{
		"undisputed":           {now, startTime},
		"ahead of the witness": {now.Add(-time.Hour), now.Add(-time.Hour)},
		"started alone":        {time.Unix(1, 0), time.Time{}},
	} {
		var recordedTime time.Time
		server := &BackupServer{
			DescribeCluster:  func() backupapi.Cluster { return backupapi.Cluster{Time: now, EarliestTime: test.earliestTime} },
			RecordBackupTime: func(_ context.Context, value time.Time) error { recordedTime = value; return nil },
		}
		body, err := json.Marshal(backupapi.Completion{StartTime: startTime})
		require.NoError(t, err)
		err = server.recordCompletion(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, backupapi.CompletionPath, bytes.NewReader(body)))
		require.Equal(t, test.expectedTime.IsZero(), err != nil, name)
		require.Equal(t, test.expectedTime, recordedTime, name)
	}
}

func TestScanOfRelease03IsRefusedAtVersion6(t *testing.T) {
	server := &BackupServer{
		DescribeCluster:   func() backupapi.Cluster { return backupapi.Cluster{ShardCount: 1} },
		GetClusterVersion: func() clusterversion.Version { return clusterversion.CorrectedRules },
	}
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, backupapi.ShardsPath+"0", nil)
	request.SetPathValue("shard", "0")
	err := server.scanShard(httptest.NewRecorder(), request)
	require.True(t, problem.HasCode(err, problem.InvalidTransition), err)
}
