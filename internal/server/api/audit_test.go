package api

import (
	"net/http"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/store/auditlog"
)

func TestPartlyAppliedCommandIsNotRecordedAsRefused(t *testing.T) {
	for isPartlyApplied, expected := range map[bool]auditlog.Outcome{false: auditlog.Refused, true: auditlog.Unknown} {
		f, fileSystem := newFixture(t), vfs.NewMem()
		f.options.AuditLog = auditlog.Open(auditlog.Options{
			Node: ids.NewNodeID(ids.SiteA, 1), ShardCount: 1, GetTime: time.Now, IsEnabled: func() bool { return true }, FS: fileSystem, SpoolDirectories: []string{"/"},
			GetStore: func() (storeapi.Store, error) { return nil, problem.Unavailablef(problem.ReasonNoQuorum, "injected") },
		})
		f.options.Routes = []Route{{Pattern: "/extra", Access: AccessOperator, Handlers: map[string]Handler{
			http.MethodPost: func(http.ResponseWriter, *http.Request) error {
				return &problem.Error{Code: problem.VersionConflict, IsPartlyApplied: isPartlyApplied}
			},
		}}}
		f.startServer().sendRequest(http.MethodPost, "/extra", "", withToken(f.operatorToken)).requireStatus(http.StatusConflict)
		f.options.AuditLog.Close()
		var records []auditlog.Record
		require.NoError(t, atomicfile.ReadChecked(fileSystem, "/"+auditlog.SpoolFileName, &records))
		require.Len(t, records, 1)
		require.Equal(t, expected, records[0].Outcome)
	}
}
