package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestHoldAndTenantCommands(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t, testcluster.Start(t, testcluster.Options{}))
	operator := w.withEnvironment()
	newSet := func(flags ...string) []string {
		return append([]string{"tenant", "set", testcluster.Tenant, "--dir", w.cluster.Directory}, flags...)
	}
	id := w.sendEnvelope()
	w.runText("sign", id, "p1")
	purge := []string{"purge", id, "--confirm-data-loss"}
	w.runText("hold", "place", "case 7", id)
	require.Equal(t, []any{"case 7"}, w.runJSON("hold", "list", id)["holds"])
	w.requireFailure(`legal hold "case 7"`, purge...)
	w.runText("hold", "release", "case 7", id)

	operator.runText(newSet("--retain", "61320h", "--hold", "audit, 2027", "--quota-bytes", "1")...)
	require.Subset(t, operator.runJSON("tenant", "list", "--dir", w.cluster.Directory), object{
		"tenant": "demo", "envelope_count": 1.0, "file_bytes": float64(len(w.readFile("lease.pdf"))),
		"retain_seconds": 61320.0 * 3600, "holds": []any{"audit, 2027"}, "quota_bytes": 1.0,
	})
	require.Regexp(t, `demo +1 +\d+ +1 +61320h +\["audit, 2027"\]`, operator.runText("tenant", "list", "--dir", w.cluster.Directory))
	w.requireFailure(`legal hold "audit, 2027"`, purge...)
	operator.requireFailure(`has no hold "audit"`, newSet("--release", "audit")...)
	operator.requireFailure("--confirm-shorter-retention", newSet("--retain", "24h")...)
	operator.requireFailure("--retain is -1h", newSet("--retain", "-1h")...)
	operator.requireFailure("negative", newSet("--quota-bytes", "-1")...)
	operator.runText(newSet("--release", "audit, 2027")...)
	w.requireFailure("retention period of 61320h", purge...)
	operator.runText(newSet("--retain", "0", "--confirm-shorter-retention")...)
	w.runText(purge...)
}
