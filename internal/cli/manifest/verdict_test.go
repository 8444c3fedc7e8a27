package manifest

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestUnfinishedLineKeepsItsIdentity(t *testing.T) {
	f := newFixture(t)
	f.store.intercept = func(_ context.Context, request client.ImportRequest) error {
		if request.ExternalID == "1" && request.Metadata["unit"] == "4B" {
			return &client.NetworkError{Err: io.EOF}
		}
		return nil
	}
	changed := strings.Replace(leaseLine, "4B", "4C", 1)
	results := f.importLines(t, leaseLine, changed, changed, newLine(2))
	require.Equal(t, []Outcome{Unfinished, Unfinished, Unfinished, Imported}, listOutcomes(results))
	require.Contains(t, results[2].Message, "line 1 has the same identity")
	require.NotContains(t, f.store.imports, "1")
}

func TestFailureOfThisMachineIsNoVerdict(t *testing.T) {
	for errno, expected := range map[syscall.Errno]Outcome{syscall.EMFILE: Unfinished, syscall.EIO: Unfinished, syscall.ESTALE: Unfinished, syscall.ENOENT: Invalid} {
		require.Equal(t, expected, classifyError(fmt.Errorf("documents[0].path: %w", errno)), errno)
	}
}

func TestRefusalOfAProxyDoesNotStopTheRun(t *testing.T) {
	f := newFixture(t)
	f.store.intercept = func(_ context.Context, request client.ImportRequest) error {
		return map[string]error{"1": &client.Problem{Status: http.StatusBadRequest}}[request.ExternalID]
	}
	require.Equal(t, []Outcome{Unfinished, Imported}, listOutcomes(f.importLines(t, newLine(1), newLine(2))))
}

func TestParentOfALinkedWorkingDirectoryIsPhysical(t *testing.T) {
	f, home := newFixture(t), t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(home, "export"), 0o700))
	require.NoError(t, os.Symlink(f.path, filepath.Join(home, "link")))
	t.Chdir(filepath.Join(home, "link"))
	directory, err := OpenDirectory("../export")
	require.NoError(t, err)
	defer directory.Close()
	f.Directory = directory
	lines := []string{leaseLine, strings.Replace(leaseLine, "pdf/", f.path+"/pdf/", 1), strings.Replace(leaseLine, "pdf/", home+"/link/pdf/", 1)}
	require.Equal(t, []Outcome{Imported, AlreadyImported, AlreadyImported}, listOutcomes(f.importLines(t, lines...)))
}

func TestAbsolutePathMayLeaveAndReenterTheDirectory(t *testing.T) {
	f := newFixture(t)
	line := strings.Replace(leaseLine, "pdf/", f.path+"/../"+filepath.Base(f.path)+"/pdf/", 1)
	require.Equal(t, []Outcome{Imported}, listOutcomes(f.importLines(t, line)))
}

// isolatedStore accepts uploads at a site that the import does not reach.
type isolatedStore struct{ *fakeStore }

func (isolatedStore) UploadFile(context.Context, client.File) (client.FileReceipt, error) {
	return client.FileReceipt{Durability: client.SingleSite}, nil
}

func (s isolatedStore) ImportEnvelope(ctx context.Context, request client.ImportRequest) (client.Receipt, error) {
	if request.Documents[0].Content == nil {
		return client.Receipt{}, &client.Problem{Status: http.StatusServiceUnavailable, Code: client.CodeUnavailable}
	}
	return s.fakeStore.ImportEnvelope(ctx, request)
}

func TestSingleSiteUploadTravelsWithItsImport(t *testing.T) {
	f := newFixture(t)
	f.Store = isolatedStore{f.store}
	require.NoError(t, os.WriteFile(filepath.Join(f.path, "pdf", "lease.pdf"), make([]byte, maxInlineSize+1), 0o600))
	require.Equal(t, []Outcome{Imported}, listOutcomes(f.importLines(t, leaseLine)))
}
