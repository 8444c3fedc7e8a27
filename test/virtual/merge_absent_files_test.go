package virtual

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// signAlone returns envelopes with a two_site create, and a single_site signature with a file at site a.
func signAlone(t *testing.T, s *scenario.Scenario, faults ...string) (envelopeIDs []string) {
	for range 16 {
		envelopeIDs = append(envelopeIDs, s.CreateEnvelope("a"))
	}
	s.InjectFaults(faults...)
	time.Sleep(4 * time.Second)
	for _, id := range envelopeIDs {
		require.Equal(t, client.SingleSite, s.WaitForSuccess("a", s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize))).Durability)
	}
	return envelopeIDs
}

func rebuildDestroyedSiteA(t *testing.T, s *scenario.Scenario) {
	s.WaitUntil("site b has declared site a destroyed", func() error {
		_, err := s.GetOperator().DeclarePeerDestroyed(t.Context(), "b")
		return err
	})
	s.InjectFaults("start a")
	s.WaitForState("a", client.StateInSync)
}

// countVersions fails unless both sites serve every envelope.
func countVersions(t *testing.T, s *scenario.Scenario, envelopeIDs []string) (map[int]int, error) {
	counts := map[int]int{}
	for _, id := range envelopeIDs {
		for _, site := range testcluster.Sites {
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			record, err := s.NewSiteClient(site).GetEnvelope(ctx, id)
			if cancel(); err != nil {
				return nil, err
			}
			counts[record.Version]++
		}
	}
	return counts, nil
}

func TestReturnedDiskRestoresEachStepOnlyOnceItsFileIsBack(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := signAlone(t, s, "cut a b")
		s.InjectFaults("kill a", "unmount a", "heal")
		rebuildDestroyedSiteA(t, s)

		s.InjectFaults("remount a1", "start a1")
		time.Sleep(20 * time.Second)
		counts, err := countVersions(t, s, envelopeIDs)
		require.NoError(t, err)
		require.Len(t, counts, 2, "the disk must have some of the signatures and their files")

		for _, node := range []string{"a2", "a3", "a4", "a5"} {
			s.WaitUntilRepaired("a")
			s.InjectFaults("remount "+node, "start "+node)
			time.Sleep(10 * time.Second)
		}
		s.WaitUntil("every signature is restored", func() error {
			if counts, err := countVersions(t, s, envelopeIDs); err != nil || counts[2] != 2*len(envelopeIDs) {
				return fmt.Errorf("the versions are %v: %w", counts, err)
			}
			return nil
		})
	}, func(options *testcluster.Options) { options.NodesPerSite, options.ShardCount = 5, 5 })
}

func TestOldReplicaOfTheSurvivorDoesNotUndoADeclaration(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		envelopeIDs := signAlone(t, s, "stop b", "hold bulk")
		s.InjectFaults("start b")
		time.Sleep(8 * time.Second)
		s.InjectFaults("unmount b3", "start b3", "wipe a", "heal")
		rebuildDestroyedSiteA(t, s)
		s.WaitForSuccess("b", s.NewAction(envelopeIDs[0], client.StepVoid))

		s.InjectFaults("remount b3", "start b3")
		time.Sleep(20 * time.Second)
		counts, err := countVersions(t, s, envelopeIDs[1:])
		require.NoError(t, err)
		require.Equal(t, map[int]int{1: 2 * len(envelopeIDs[1:])}, counts)
		require.Equal(t, http.StatusOK, s.SendOnce("b", s.NewRead(envelopeIDs[0])).Status)
	})
}
