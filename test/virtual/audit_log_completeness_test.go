package virtual

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/backupapi"
	"serafin.example/store/internal/domain/custody"
	"serafin.example/store/internal/store/auditlog"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func TestOperatorTokenAloneRestoresNoUnsealedRecord(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		ctx, f, target := t.Context(), newBackupFixture(t), startNewCluster(t, s.Cluster)
		sourceAPI, targetAPI := f.newSession(s.Cluster).Cluster, f.newSession(target).Cluster
		authority, err := openKeyAdministrator(target)
		require.NoError(t, err)
		otherAuthority, err := openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		document := client.NewFile("lease.txt", []byte("lease"))
		_, err = target.NewClient().UploadFile(ctx, document)
		require.NoError(t, err)
		receipt, err := s.NewClient().CreateEnvelope(ctx, client.CreateRequest{Title: "Lease", Parties: []client.Party{{ID: "first"}, {ID: "second"}}, Documents: []client.File{document}})
		require.NoError(t, err)
		_, err = s.NewClient().ApplyAction(ctx, receipt.EnvelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "first"})
		require.NoError(t, err)
		signed, err := sourceAPI.ReadRecord(ctx, ids.SiteA, getEnvelopeKey(t, receipt.EnvelopeID))
		require.NoError(t, err)
		created := proto.CloneOf(signed)
		created.Steps = created.Steps[:1]
		createSignature, err := authority.SignRecord(created)
		require.NoError(t, err)
		_, err = targetAPI.RestoreRecord(ctx, created, createSignature)
		require.NoError(t, err)

		auditKey := ids.NewEnvelopeKey(ids.AuditTenant, signed.GetKey().GetID())
		for _, record := range []*backupapi.Record{signed, {EnvelopeKey: auditKey[:], Steps: created.Steps}, {EnvelopeKey: auditKey[:], Tombstone: &backupapi.Tombstone{}}} {
			otherSignature, err := otherAuthority.SignRecord(record)
			require.NoError(t, err)
			for _, signature := range []string{"", createSignature, otherSignature} {
				_, err := targetAPI.RestoreRecord(ctx, record, signature)
				require.True(t, problem.HasCode(err, "forbidden"), "the error is %v", err)
			}
		}
		live, err := target.NewClient().GetEnvelope(ctx, receipt.EnvelopeID)
		require.NoError(t, err)
		require.Len(t, live.Steps, 1)
	}, withOneShard)
}

func TestFirstReadOfBackupHasAuditRecord(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		key, operator := getEnvelopeKey(t, s.CreateEnvelope("a")), newBackupFixture(t).newSession(s.Cluster).Cluster
		// A restore into an empty cluster reads only unknown envelopes.
		for index := range 10 {
			_, err := operator.ReadRecord(t.Context(), ids.SiteA, ids.NewEnvelopeKey(ids.NewTenant(fmt.Sprint(index)), key.GetID()))
			require.NoError(t, err)
		}
		records := listAuditRecords(t, s, "b", "operation=backup")
		require.Len(t, records, 1)
		require.Equal(t, []any{"read", auditlog.Succeeded}, []any{records[0].Detail, records[0].Outcome})
	}, withOneShard)
}

func TestAuditRecordOfTenantUpdateNamesEveryHold(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		var names []string
		for index := range custody.MaxHoldCount {
			names = append(names, fmt.Sprintf("%03d%s", index, strings.Repeat("a", custody.MaxHoldNameLength-3)))
		}
		updateTenant(t, s, client.TenantUpdate{Holds: names})
		records := listAuditRecords(t, s, "b", "operation=tenant_set")
		require.Len(t, records, 1)
		for _, name := range names {
			require.True(t, strings.Contains(records[0].Detail, name), "the record lacks hold %.3s", name)
		}
	}, withOneShard)
}

func TestChangesThatAnOutageRefusesHaveNoAuditRecord(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		id := s.CreateEnvelope("b")
		s.InjectFaults("kill a")
		s.WaitForState("b", client.StateAlone)
		require.Equal(t, http.StatusServiceUnavailable, s.Recorder.PlaceHold(t.Context(), s.Recorder.PickTarget(testcluster.Tenant, "b"), id, "case").Status)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := getSiteOperator(t, s, "b").UpdateTenant(ctx, testcluster.Tenant, client.TenantUpdate{Holds: []string{"case"}})
		require.Error(t, err)
		require.Empty(t, listAuditRecords(t, s, "b", "operation=hold"))
		require.Empty(t, listAuditRecords(t, s, "b", "operation=tenant_set"))
	}, withOneShard)
}

func TestKeyChangeDuringLinkCutRepeatsNoRecordID(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		s.InjectFaults("cut a b")
		s.WaitForState("a", client.StateAlone)
		s.WaitForState("b", client.StateAlone)
		administrator, err := openKeyAdministrator(s.Cluster)
		require.NoError(t, err)
		require.NoError(t, administrator.RevokeTenantTokens(t.Context(), "other"))
		s.InjectFaults("heal")
		s.WaitForRecovery()
		records := listAuditRecords(t, s, "a", "operation=key_change")
		require.Len(t, records, 2)
		require.NotEqual(t, records[0].ID, records[1].ID)
	}, withOneShard)
}
