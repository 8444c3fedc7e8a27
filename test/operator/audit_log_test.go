package operator_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/store/auditlog"
	"serafin.example/store/test/testcluster"
)

// waitForAuditRecord returns a record that matches filterFlags and has the outcome.
func (f *fixture) waitForAuditRecord(outcome auditlog.Outcome, filterFlags ...string) (record auditlog.Record) {
	f.WaitUntil("the audit log has the record", func() error {
		output, err := f.trySerafin(slices.Concat([]string{"audit", "list", "--dir", f.Directory, "--json"}, filterFlags)...)
		for line := range strings.Lines(output) {
			if record = decodeJSON[auditlog.Record](f.t, line); record.Outcome == outcome {
				return nil
			}
		}
		return fmt.Errorf("the output is %q, and the error %w", output, err)
	})
	return record
}

func TestAuditLogNamesTheToken(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	api := f.NewSiteClient("a")
	envelopeID := completeEnvelope(t, api).ID
	mailerToken, mailerID := f.issueToken()
	for _, id := range []string{envelopeID, personalMarker} {
		require.Equal(t, http.StatusForbidden, f.sendRequest("b1", http.MethodDelete, "/v1/envelopes/"+id, mailerToken, "").status)
	}
	require.NoError(t, api.PurgeEnvelope(t.Context(), envelopeID))
	f.repeatSerafin("token", "revoke", mailerID, "--dir", f.Directory)

	require.Equal(t, mailerID, f.waitForAuditRecord(auditlog.Refused, "--target", envelopeID).TokenID)
	require.Equal(t, mailerID, f.waitForAuditRecord(auditlog.Succeeded, "--operation", "key_change").Target)
	info, err := auth.InspectToken(f.File.Tokens[testcluster.Tenant])
	require.NoError(t, err)
	f.ApplyFaults("kill a")
	var output string
	f.WaitUntil("site b lists the log", func() error {
		output, err = f.trySerafin("audit", "list", "--dir", f.Directory)
		return err
	})
	require.Contains(t, output, fmt.Sprintf(`purge target=%q detail="" token_id=%s tenant="demo"`, envelopeID, info.ID))
	require.NotContains(t, output, personalMarker)
	_, err = f.trySerafin("audit", "list", "--dir", f.Directory, "--since", "yesterday")
	require.ErrorContains(t, err, "RFC 3339")
}
