package faults

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
)

// waitForRepairedCopies reads file through each node, because a read is what finds damage soonest.
func (s *fixture) waitForRepairedCopies(file history.File, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		s.WaitForCopy(node, file, func() { s.WaitForSuccess(node, s.NewDownload(file)) })
	}
}

// https://gitlab.com/gitlab-org/gitlab/-/issues/36752
func TestDamagedCopiesAreNeverServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		fileSize int
		damage   func(scenario.DiskLocation) error
	}{
		"corrupt_small": {scenario.SmallFileSize, scenario.CorruptCopy}, "corrupt_large": {scenario.LargeFileSize, scenario.CorruptCopy}, "remove_large": {scenario.LargeFileSize, scenario.RemoveCopy},
	}
	nodes := []string{"a1", "a2", "a3"}
	for name, current := range cases {
		t.Run(name, func(t *testing.T) {
			s := startScenario(t)
			for _, isCut := range []bool{false, true} {
				var files []history.File
				var ids []string
				for index := range nodes {
					files = append(files, history.NewFile(current.fileSize))
					ids = append(ids, s.WaitForSuccess("a", s.NewCreate(files[index])).EnvelopeID)
				}
				if isCut {
					s.InjectFaults("cut a b")
					s.WaitForActions(client.SingleSite, "a")
				}
				for index, file := range files {
					s.DamageCopies(file, current.damage, nodes[:index+1]...)
					if isCut && index+1 == len(nodes) {
						// A running compaction may have held an intact copy in memory. Only such a copy excuses a success.
						for s.SendOnce("a", s.NewRead(ids[index])).IsSuccess() {
							s.DamageCopies(file, current.damage, s.WaitForHolders(file, nodes)...)
						}
						s.RequireRefusals("a", s.NewRead(ids[index]), s.NewDownload(file))
						s.InjectFaults("heal")
					}
					s.WaitForSuccess("a", s.NewRead(ids[index]))
					s.waitForRepairedCopies(file, nodes...)
				}
			}
			s.FinishScenario()
		})
	}
}

func TestEnvelopeIsNotSealedWhileItsDocumentIsLost(t *testing.T) {
	s := startScenario(t)
	document := history.NewFile(scenario.SmallFileSize)
	create := s.Recorder.NewRequest(client.StepCreate)
	create.Parties, create.Files, create.IsMultipart = workload.NewParties(1), []history.File{document}, true
	id := s.WaitForSuccess("a", s.NewWrite("", create)).EnvelopeID
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3", "b1", "b2", "b3")
	s.RequireRefusals("a", s.NewRead(id))
	s.RequireRefusals("b", s.NewRead(id))
	sign := s.NewAction(id, client.StepSign)
	s.RequireRefusals("a", sign)
	s.WaitForSuccess("a", s.NewUpload(document))
	require.Equal(t, client.StatusCompleted, s.WaitForSuccess("a", sign).Result.Status)
}

// https://gitlab.com/gitlab-org/gitlab/-/issues/381809
func TestNoSiteCommitsStepWhileItsFileIsHeldBack(t *testing.T) {
	runVirtualScenario(t, func(t *testing.T, s *fixture) {
		id := s.CreateEnvelope("a")
		s.InjectFaults("hold bulk")
		sign := s.NewAction(id, client.StepSign, history.NewFile(scenario.SmallFileSize))
		s.RequireRefusals("a", sign, s.NewCreate(history.NewFile(scenario.LargeFileSize)), s.NewUpload(history.NewFile(scenario.SmallFileSize)))
		s.RequireTimeout("a", s.NewCreate(history.NewFile(scenario.LargeFileSize)))
		s.RequireTimeout("a", s.NewUpload(history.NewFile(scenario.LargeFileSize)))
		s.InjectFaults("kill a")
		require.Equal(t, 1, s.WaitForSuccess("b", s.NewRead(id)).Result.Version)
		s.AuditSite("b")
		s.InjectFaults("heal", "start a")
		s.FinishScenario()
	})
}

func TestHalfArrivedEnvelopeIsNotServed(t *testing.T) {
	runVirtualScenario(t, func(_ *testing.T, s *fixture) {
		s.killIdleSiteB()
		document := history.NewFile(scenario.SmallFileSize)
		id := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
		s.startSiteBWithoutFiles()
		s.RequireRefusals("b", s.NewRead(id), s.NewDownload(document))
		s.InjectFaults("heal")
		s.FinishScenario()
	})
}

// https://github.com/seaweedfs/seaweedfs/issues/3714
func TestInterruptedTransferLeavesNoTruncatedFile(t *testing.T) {
	// The file needs over 1 s of the link.
	const bandwidthMbit, interruptionDelay = 20, 500 * time.Millisecond
	s := startScenario(t, scenario.WithBandwidthMbit(bandwidthMbit), scenario.WithoutCleanup)
	document := history.NewFile(scenario.LargeFileSize)
	create := s.NewCreate(document)
	attempts := make(chan *history.Operation)
	go func() { attempts <- s.SendOnce("a", create) }()
	time.Sleep(interruptionDelay)
	s.InjectFaults("kill a")
	t.Log(<-attempts)
	t.Log(s.SendOnce("b", s.NewDownload(document)))
	s.InjectFaults("start a")
	s.WaitForSuccess("a", create)
	s.finishCatchUp()
}

// https://github.com/seaweedfs/seaweedfs/issues/5795
func TestLostFileHoldsUpNoOther(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	s.CreateBacklog("a", 50, scenario.SmallFileSize)
	document := history.NewFile(scenario.SmallFileSize)
	id := s.WaitForSuccess("a", s.NewCreate(document)).EnvelopeID
	s.CreateBacklog("a", 50, scenario.SmallFileSize)
	s.DamageCopies(document, scenario.CorruptCopy, "a1", "a2", "a3")
	s.InjectFaults("start b")
	s.WaitForStatus("b", "lacks only the lost file", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed == 1
	})
	s.WaitForActions(client.TwoSite, "a", "b")
	for _, site := range history.Sites {
		s.RequireUnavailable(site, id)
		s.RequireRefusals(site, s.NewDownload(document))
	}
	s.WaitForActions(client.TwoSite, "a", "b")
	s.WaitForSuccess("a", s.NewUpload(document))
	s.FinishScenario()
}
