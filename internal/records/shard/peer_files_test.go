package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// expectationRecorder records the argument isExpected of each call of EnsureFiles.
type expectationRecorder struct {
	Environment
	expectations []bool
}

func (r *expectationRecorder) EnsureFiles(files []ids.FileInfo, isExpected bool, checkID ids.Check, done func(error)) {
	r.expectations = append(r.expectations, isExpected)
	r.Environment.EnsureFiles(files, isExpected, checkID, done)
}

func TestPeerFetchesANamedFileWithoutWaitingForItsArrival(t *testing.T) {
	pair := newSitePair(t)
	home, peer := pair.groups[ids.SiteA].replicas[0].leader, pair.groups[ids.SiteB].replicas[0].leader
	recorder := &expectationRecorder{Environment: peer.environment}
	peer.environment = recorder
	var results []error
	home.evaluator.confirmReferences([]ids.FileInfo{{Size: 1}}, ids.AnonymousCheck, func(err error) { results = append(results, err) })
	pair.runEvents()
	require.Equal(t, []error{nil}, results)
	require.Equal(t, []bool{false}, recorder.expectations)
}
