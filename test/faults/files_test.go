package faults

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/history"
	"serafin.example/store/internal/history/workload"
)

// prefixLength is the part of a file that identifies it on a disk, whatever the format there.
const prefixLength = 1024

type diskLocation struct {
	path   string
	offset int64
}

// findCopies returns where the disk of node holds the intact start of file.
func (s *scenario) findCopies(node string, file history.File) (locations []diskLocation) {
	prefix := file.GetContent()[:prefixLength]
	// Errors are ignored, because the node creates and removes files meanwhile.
	_ = filepath.WalkDir(s.GetNode(node).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path)
		if offset := bytes.Index(content, prefix); offset >= 0 {
			locations = append(locations, diskLocation{path, int64(offset)})
		}
		return nil
	})
	return locations
}

func (s *scenario) waitForCopy(node string, file history.File, beforeSearch func()) (locations []diskLocation) {
	s.t.Helper()
	s.WaitUntil(node+" holds a copy", func() error {
		beforeSearch()
		if locations = s.findCopies(node, file); locations == nil {
			return fmt.Errorf("file %s is not on its disk", file.Hash)
		}
		return nil
	})
	return locations
}

// waitForHolders returns those of nodes that have an intact copy of file, once there is one.
func (s *scenario) waitForHolders(file history.File, nodes []string) (holders []string) {
	s.t.Helper()
	s.WaitUntil("a node holds a copy", func() error {
		holders = slices.DeleteFunc(slices.Clone(nodes), func(node string) bool { return s.findCopies(node, file) == nil })
		if len(holders) == 0 {
			return fmt.Errorf("file %s is on none of %v", file.Hash, nodes)
		}
		return nil
	})
	return holders
}

func corruptCopy(location diskLocation) error {
	disk, err := os.OpenFile(location.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = disk.WriteAt([]byte("corrupted"), location.offset+prefixLength/2)
	return errors.Join(err, disk.Close())
}

// removeCopy suits only a large file, which has a disk file of its own.
func removeCopy(location diskLocation) error { return os.Remove(location.path) }

// damageCopies applies damage to the copies of file on nodes. It searches again until it finds no intact
// copy, because a compaction may move one between the search and the damage.
func (s *scenario) damageCopies(file history.File, damage func(diskLocation) error, nodes ...string) {
	s.t.Helper()
	var locations []diskLocation
	for _, node := range nodes {
		locations = append(locations, s.waitForCopy(node, file, func() {})...)
		s.recordFault(history.Damage, node)
	}
	for len(locations) > 0 {
		for _, location := range locations {
			if err := damage(location); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(s.t, err)
			}
		}
		locations = nil
		for _, node := range nodes {
			locations = append(locations, s.findCopies(node, file)...)
		}
	}
}

// waitForRepairedCopies reads file through each node, because a read is what finds damage soonest.
func (s *scenario) waitForRepairedCopies(file history.File, nodes ...string) {
	s.t.Helper()
	for _, node := range nodes {
		s.waitForCopy(node, file, func() { s.waitForSuccess(node, s.newDownload(file)) })
	}
}

// https://gitlab.com/gitlab-org/gitlab/-/issues/36752
func TestDamagedCopiesAreNeverServedAndAreRepaired(t *testing.T) {
	t.Parallel()
	cases := map[string]struct {
		fileSize int
		damage   func(diskLocation) error
	}{
		"corrupt_small": {smallFileSize, corruptCopy}, "corrupt_large": {largeFileSize, corruptCopy}, "remove_large": {largeFileSize, removeCopy},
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
					ids = append(ids, s.waitForSuccess("a", s.newCreate(files[index])).EnvelopeID)
				}
				if isCut {
					s.injectFaults("cut a b")
					s.waitForActions(client.SingleSite, "a")
				}
				for index, file := range files {
					s.damageCopies(file, current.damage, nodes[:index+1]...)
					if isCut && index+1 == len(nodes) {
						// A running compaction may have held an intact copy in memory. Only such a copy excuses a success.
						for s.sendOnce("a", s.newRead(ids[index])).IsSuccess() {
							s.damageCopies(file, current.damage, s.waitForHolders(file, nodes)...)
						}
						s.requireRefusals("a", s.newRead(ids[index]), s.newDownload(file))
						s.injectFaults("heal")
					}
					s.waitForSuccess("a", s.newRead(ids[index]))
					s.waitForRepairedCopies(file, nodes...)
				}
			}
			s.finishScenario()
		})
	}
}

func TestEnvelopeIsNotSealedWhileItsDocumentIsLost(t *testing.T) {
	s := startScenario(t)
	document := history.NewFile(smallFileSize)
	create := s.recorder.NewRequest(client.StepCreate)
	create.Parties, create.Files, create.IsMultipart = workload.NewParties(1), []history.File{document}, true
	id := s.waitForSuccess("a", s.newWrite("", create)).EnvelopeID
	s.damageCopies(document, corruptCopy, "a1", "a2", "a3", "b1", "b2", "b3")
	s.requireRefusals("a", s.newRead(id))
	s.requireRefusals("b", s.newRead(id))
	sign := s.newAction(id, client.StepSign)
	s.requireRefusals("a", sign)
	s.waitForSuccess("a", s.newUpload(document))
	require.Equal(t, client.StatusCompleted, s.waitForSuccess("a", sign).Result.Status)
}

// https://gitlab.com/gitlab-org/gitlab/-/issues/381809
func TestNoSiteCommitsStepWhileItsFileIsHeldBack(t *testing.T) {
	s := startScenario(t)
	id := s.createEnvelope("a")
	s.injectFaults("hold bulk")
	sign := s.newAction(id, client.StepSign, history.NewFile(smallFileSize))
	s.requireRefusals("a", sign, s.newCreate(history.NewFile(largeFileSize)), s.newUpload(history.NewFile(smallFileSize)))
	s.requireTimeout("a", s.newCreate(history.NewFile(largeFileSize)))
	s.requireTimeout("a", s.newUpload(history.NewFile(largeFileSize)))
	s.injectFaults("kill a")
	require.Equal(t, 1, s.waitForSuccess("b", s.newRead(id)).Result.Version)
	s.auditSite("b")
	s.injectFaults("heal", "start a")
	s.finishScenario()
}

func TestHalfArrivedEnvelopeIsNotServed(t *testing.T) {
	s := startScenario(t)
	s.killIdleSiteB()
	document := history.NewFile(smallFileSize)
	id := s.waitForSuccess("a", s.newCreate(document)).EnvelopeID
	s.startSiteBWithoutFiles()
	s.requireRefusals("b", s.newRead(id), s.newDownload(document))
	s.injectFaults("heal")
	s.finishScenario()
}

// https://github.com/seaweedfs/seaweedfs/issues/3714
func TestInterruptedTransferLeavesNoTruncatedFile(t *testing.T) {
	// The file needs over 1 s of the link.
	const bandwidthMbit, interruptionDelay = 20, 500 * time.Millisecond
	s := startScenario(t, withBandwidthMbit(bandwidthMbit), withoutCleanup)
	document := history.NewFile(largeFileSize)
	create := s.newCreate(document)
	attempts := make(chan *history.Operation)
	go func() { attempts <- s.sendOnce("a", create) }()
	time.Sleep(interruptionDelay)
	s.injectFaults("kill a")
	t.Log(<-attempts)
	t.Log(s.sendOnce("b", s.newDownload(document)))
	s.injectFaults("start a")
	s.waitForSuccess("a", create)
	s.finishCatchUp()
}

// requireNoDownload requires 404 for a file without an intact copy at either site. The request is not
// recorded, because files_kept forbids that answer after any fault that the guarantees cover.
func (s *scenario) requireNoDownload(site string, file history.File) {
	s.t.Helper()
	siteClient, err := s.NewClient().RestrictToSite(site)
	require.NoError(s.t, err)
	var content bytes.Buffer
	_, err = siteClient.DownloadFile(s.t.Context(), file.Hash, &content)
	require.True(s.t, client.HasCode(err, client.CodeNotFound), "%v", err)
	require.Zero(s.t, content.Len())
}

// https://github.com/seaweedfs/seaweedfs/issues/5795
func TestLostFileHoldsUpNoOther(t *testing.T) {
	s := startScenario(t)
	s.killAndAwaitHandoff("b")
	s.createBacklog("a", 50, smallFileSize)
	document := history.NewFile(smallFileSize)
	id := s.waitForSuccess("a", s.newCreate(document)).EnvelopeID
	s.createBacklog("a", 50, smallFileSize)
	s.damageCopies(document, corruptCopy, "a1", "a2", "a3")
	s.injectFaults("start b")
	s.WaitForStatus("b", "lacks only the lost file", func(status client.SiteStatus) bool {
		require.NotEqual(t, client.StateInSync, status.State)
		return status.ShardsUnavailable == 0 && status.RecordsOwed == 0 && status.FilesOwed == 1
	})
	s.waitForActions(client.TwoSite, "a", "b")
	for _, site := range history.Sites {
		s.requireUnavailable(site, id)
		s.requireNoDownload(site, document)
	}
	s.waitForActions(client.TwoSite, "a", "b")
	s.waitForSuccess("a", s.newUpload(document))
	s.finishScenario()
}
