// Package cleanup tests file cleanup, compaction and the scrub against a cluster of real processes.
package cleanup

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/test/testcluster"
)

const (
	shardCount    = 4
	roundInterval = 200 * time.Millisecond
	// noGracePeriod is the least grace period, since 0 selects the default.
	noGracePeriod = time.Nanosecond
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture is a cluster that runs cleanup rounds continuously.
type fixture struct {
	*testcluster.Cluster
	t *testing.T
	// clients holds the client of each site.
	clients map[string]*client.Client
}

func startFixture(t *testing.T, gracePeriod time.Duration) *fixture {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ShardCount: shardCount, RTT: 10 * time.Millisecond, FileGracePeriod: gracePeriod, GCInterval: roundInterval})
	return &fixture{Cluster: cluster, t: t, clients: map[string]*client.Client{"a": cluster.NewSiteClient("a"), "b": cluster.NewSiteClient("b")}}
}

type testFile struct {
	client.File
	data []byte
}

func newTestFile(size int) testFile {
	data := make([]byte, size)
	_, _ = rand.Read(data) // documented never to fail
	return testFile{client.NewFile("document.pdf", data), data}
}

func newParties(rowIndex int) []client.Party {
	return []client.Party{{ID: "p1", Name: fmt.Sprint("Signer ", rowIndex), Email: "signer@example.com"}}
}

func createEnvelope(ctx context.Context, c *client.Client, documents ...client.File) (envelopeID string, err error) {
	receipt, err := c.CreateEnvelope(ctx, client.CreateRequest{Title: "Lease", Parties: newParties(0), Documents: documents})
	return receipt.EnvelopeID, err
}

func voidEnvelope(ctx context.Context, c *client.Client, envelopeID string) error {
	_, err := c.ApplyAction(ctx, envelopeID, client.ActionRequest{Type: client.StepVoid})
	return err
}

func voidAndPurge(ctx context.Context, c *client.Client, envelopeID string) error {
	if err := voidEnvelope(ctx, c, envelopeID); err != nil {
		return err
	}
	return c.PurgeEnvelope(ctx, envelopeID)
}

// mustCreateEnvelope sends the content of files with the request.
func (f *fixture) mustCreateEnvelope(site string, files ...testFile) (envelopeID string) {
	f.t.Helper()
	var documents []client.File
	for _, file := range files {
		documents = append(documents, file.File)
	}
	envelopeID, err := createEnvelope(f.t.Context(), f.clients[site], documents...)
	require.NoError(f.t, err)
	return envelopeID
}

func checkDownload(ctx context.Context, c *client.Client, file testFile) error {
	var content bytes.Buffer
	if _, err := c.DownloadFile(ctx, file.SHA256, &content); err != nil {
		return err
	}
	if !bytes.Equal(content.Bytes(), file.data) {
		return fmt.Errorf("the download of file %s has other content", file.SHA256)
	}
	return nil
}

// findOnDisk returns the packs of a node that contain the start of a file. Unlike a request, it repairs nothing.
func (f *fixture) findOnDisk(node string, file testFile) (offsets map[string]int) {
	f.t.Helper()
	for {
		offsets = map[string]int{}
		err := f.visitPacks(node, func(path string, _ int64) error {
			content, err := os.ReadFile(path)
			if offset := bytes.Index(content, file.data[:min(len(file.data), 1024)]); offset >= 0 {
				offsets[path] = offset
			}
			return err
		})
		// Compaction may have moved the file to a pack that the listing lacks.
		if !errors.Is(err, fs.ErrNotExist) {
			require.NoError(f.t, err)
			return offsets
		}
	}
}

func (f *fixture) visitPacks(node string, visit func(path string, size int64) error) error {
	return filepath.WalkDir(f.GetNode(node).DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".pack" {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		return visit(path, info.Size())
	})
}

// waitForCopies waits until the bytes of files are on the disk of every node, or of none.
func (f *fixture) waitForCopies(isExpected bool, files ...testFile) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("the presence of %d files on every disk is %t", len(files), isExpected), func() error {
		for _, node := range f.File.Nodes {
			for index, file := range files {
				if packs := f.findOnDisk(node.Name, file); (len(packs) > 0) != isExpected {
					return fmt.Errorf("node %s has file %d in packs %v", node.Name, index, packs)
				}
			}
		}
		return nil
	})
}

func (f *fixture) waitForFileCount(expected int) {
	f.t.Helper()
	for _, site := range testcluster.Sites {
		f.WaitForStatus(site, fmt.Sprintf("stores %d files", expected), func(status client.SiteStatus) bool { return status.FilesStored == int64(expected) })
	}
}

func (f *fixture) getRoundCount(site string) int64 {
	f.t.Helper()
	return f.WaitForStatus(site, "answers", func(client.SiteStatus) bool { return true }).GCRoundsCompleted
}

// waitForRounds waits until each site has completed a round that began after the call.
func (f *fixture) waitForRounds() {
	f.t.Helper()
	for _, site := range testcluster.Sites {
		before := f.getRoundCount(site)
		f.WaitForStatus(site, "has completed a round", func(status client.SiteStatus) bool { return status.GCRoundsCompleted >= before+2 })
	}
}

// waitForNotFound downloads a file at both sites in turn until neither has it.
func (f *fixture) waitForNotFound(file testFile) {
	f.t.Helper()
	f.WaitUntil("the file is collected", func() (failure error) {
		for site, c := range f.clients {
			if err := checkDownload(f.t.Context(), c, file); !client.HasCode(err, client.CodeNotFound) {
				require.NoError(f.t, err)
				failure = fmt.Errorf("site %s still serves the file", site)
			}
		}
		return failure
	})
}

// requireServedAlone downloads files while the link is cut, so that neither site can borrow the other's copy.
func (f *fixture) requireServedAlone(files ...testFile) {
	f.t.Helper()
	f.ApplyFaults("cut a b")
	for site, c := range f.clients {
		for index, file := range files {
			require.NoError(f.t, checkDownload(f.t.Context(), c, file), "file %d at site %s", index, site)
		}
	}
	f.ApplyFaults("heal")
}
