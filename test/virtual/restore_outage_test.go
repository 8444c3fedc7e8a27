package virtual

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cli/backup"
	"serafin.example/store/internal/cli/backup/clusterapi"
	"serafin.example/store/test/scenario"
)

func TestRestoreRepeatsRequestsForUnreachableHomeUntilRetryTimeout(t *testing.T) {
	const retryTimeout = 20 * time.Second
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		f, id := newBackupFixture(t), s.CreateEnvelope("a")
		f.runBackup(s.Cluster)
		session := f.newSession(nil)
		var err error
		session.RetryTimeout = retryTimeout
		session.Cluster, err = clusterapi.NewClient(s.File, retryTimeout)
		require.NoError(t, err)
		defer session.Cluster.Close()

		options := backup.RestoreOptions{
			Selection: selectEnvelopes(t, id), OpenAuthority: func() (backup.Authority, error) { return openKeyAdministrator(s.Cluster) },
		}
		s.InjectFaults("cut a witness", "cut b witness", "cut a b")
		time.Sleep(6 * time.Second)
		startTime := time.Now()
		_, err = session.RestoreEnvelopes(t.Context(), options)
		require.ErrorContains(t, err, "the witness has not allowed")
		require.WithinRange(t, time.Now(), startTime.Add(retryTimeout), startTime.Add(2*retryTimeout))

		time.AfterFunc(retryTimeout*3/4, func() { s.InjectFaults("heal") })
		_, err = session.RestoreEnvelopes(t.Context(), options)
		require.NoError(t, err)
	}, withOneShard)
}
