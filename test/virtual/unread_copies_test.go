package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
	"serafin.example/store/test/virtualcluster"
)

// visitPackedCopies calls visit for each copy of the small file in the log packs of target, and returns their number.
func visitPackedCopies(t *testing.T, s *scenario.Scenario, target string, file history.File, visit func(disk vfs.FS, path string, offset int) error) (count int) {
	const directory = virtualcluster.DataDirectory + "/files/log/0"
	require.NoError(t, s.Virtual.AccessDisks(target, func(disk vfs.FS) (err error) {
		names, _ := disk.List(directory) // A node without files has no such directory.
		for _, name := range names {
			content, _ := atomicfile.ReadFile(disk, directory+"/"+name) // Compaction may have removed the pack.
			if offset := bytes.Index(content, file.GetContent()); offset >= 0 {
				count, err = count+1, errors.Join(err, visit(disk, directory+"/"+name, offset))
			}
		}
		return err
	}))
	return count
}

func countPackedCopies(t *testing.T, s *scenario.Scenario, target string, file history.File) int {
	return visitPackedCopies(t, s, target, file, func(vfs.FS, string, int) error { return nil })
}

// damagePackedCopies flips the first bit of each copy, and returns their number.
func damagePackedCopies(t *testing.T, s *scenario.Scenario, target string, file history.File) int {
	return visitPackedCopies(t, s, target, file, func(disk vfs.FS, path string, offset int) error {
		packFile, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = packFile.WriteAt([]byte{file.GetContent()[0] ^ 1}, int64(offset))
		return errors.Join(err, packFile.Sync(), packFile.Close())
	})
}

// createWithCopiesOn returns an envelope and its file, which each of nodes holds.
func createWithCopiesOn(t *testing.T, s *scenario.Scenario, nodes ...string) (envelopeID string, file history.File) {
	for attempt, isHeld := 0, false; !isHeld; attempt++ {
		require.Less(t, attempt, 500, "no file is on all of %v", nodes)
		file, isHeld = history.NewFile(scenario.SmallFileSize), true
		envelopeID = s.WaitForSuccess("a", s.NewCreate(file)).EnvelopeID
		time.Sleep(100 * time.Millisecond) // The third copy follows the answer.
		for _, node := range nodes {
			isHeld = isHeld && countPackedCopies(t, s, node, file) > 0
		}
	}
	return envelopeID, file
}

// waitUntilReplaced waits until no file group of site a lists the nodes with numbers.
func waitUntilReplaced(t *testing.T, s *scenario.Scenario, numbers ...uint16) *admin.NodeClient {
	nodeClient, err := admin.NewNodeClient(s.File)
	require.NoError(t, err)
	s.WaitUntil("the file groups have moved", func() error {
		site, err := nodeClient.ListNodes(t.Context(), ids.SiteA)
		for index := 0; err == nil && index < len(numbers); index++ {
			if count := site.FindNode(ids.NewNodeID(ids.SiteA, numbers[index])).FileGroupCount; count > 0 {
				err = fmt.Errorf("node a%d is in %d file groups", numbers[index], count)
			}
		}
		return err
	})
	return nodeClient
}

func TestDecommissionKeepsTheNodeWithTheLastIntactCopy(t *testing.T) {
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) {
		_, file := createWithCopiesOn(t, s, "a4")
		s.InjectFaults("stop a4")
		nodeClient, holder := waitUntilReplaced(t, s, 4), ids.NewNodeID(ids.SiteA, 4)
		s.WaitForState("a", client.StateInSync)
		for _, target := range []string{"a1", "a2", "a3", "b"} {
			require.Positive(t, damagePackedCopies(t, s, target, file), target)
			s.RecordFault(history.Damage, target)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
		defer cancel()
		require.ErrorIs(t, nodeClient.DecommissionNode(ctx, holder, false, func(admin.DecommissionProgress) {}), context.DeadlineExceeded)

		require.NoError(t, nodeClient.CancelDecommission(t.Context(), holder))
		s.InjectFaults("start a4")
		for _, site := range history.Sites {
			s.WaitForSuccess(site, s.NewDownload(file))
		}
	}, func(options *testcluster.Options) { options.NodesPerSite, options.ReplaceAfter = 4, 3*time.Second })
}
