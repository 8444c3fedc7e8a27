package gc

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
)

func TestSimulationKeepsBasesOfUsedFilesAndCollectsTheRest(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := runSimulation(t, seed, faultDerived|[]faultSet{faultNetwork, faultNetwork | faultMove, allFaults &^ faultMove, allFaults}[seed%4], "")
			require.NoError(t, w.violation)
			require.Positive(t, w.deletedCount)
		})
	}
}

// newWorldWithDependent returns a site whose base is unreferenced and whose dependent is referenced. Their
// grace period has just ended.
func newWorldWithDependent(t *testing.T) (s *modelSite, base, dependent ids.FileKey) {
	w := newWorld(t, 0, testGracePeriod, "")
	s, base, dependent = w.sites[0], w.addFile(), w.addFile()
	w.bases = map[ids.FileKey][]ids.FileKey{dependent: {base}}
	s.uploadFile(base)
	writeCopy, finishWrite := s.startDerivedWrite(dependent, base, s.epoch)
	require.True(t, writeCopy(s.nodes[1]) && finishWrite())
	s.settleGroup()
	s.shards[0].references[dependent]++
	w.now += testGracePeriod + stepDuration
	return s, base, dependent
}

func TestRoundDeletesBaseTogetherWithItsLastDependent(t *testing.T) {
	s, base, dependent := newWorldWithDependent(t)
	require.Equal(t, roundTotals{candidateCount: 2, postponedCount: 1}, mustRunRound(t, s))
	require.Len(t, s.getHolders(base), modelListLength)
	s.shards[0].releaseFile(dependent)
	require.Equal(t, roundTotals{candidateCount: 2, deletedCount: 2}, mustRunRound(t, s))
}

func TestRoundDeletesPossibleBaseWhileOneNodeIsDown(t *testing.T) {
	s, base, _ := newWorldWithDependent(t)
	unused := s.world.addFile()
	s.uploadFile(unused)
	s.repairFile(unused)
	s.nodes[1].setDown(true)
	for _, expectedCopyCount := range []int{modelListLength, 1} {
		s.world.now += testGracePeriod + stepDuration
		mustRunRound(t, s)
		require.Len(t, s.getHolders(unused), expectedCopyCount)
		require.Len(t, s.getHolders(base), modelListLength)
		s.settleGroup()
	}
}
