package virtual

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/domain/archiveapi"
)

func TestRestartWithAnotherEndpointNeedsAnAttach(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		request := archiveapi.AttachRequest{Location: "s3://bucket/b", CredentialsFile: filepath.Join(t.TempDir(), "s3.json"), ArchiveAfter: "0s"}
		writeEndpoint := func(endpoint string) {
			require.NoError(t, os.WriteFile(request.CredentialsFile, fmt.Appendf(nil, `{"endpoint":%q,"access_key_id":"id","secret_access_key":"secret"}`, endpoint), 0o600))
		}
		writeEndpoint("http://old")
		f.attachOwnArchives("a")
		f.waitForAttachment("b", request)
		f.Virtual.GetObjectStore("http://new" + request.Location).ReplaceObjects(f.Virtual.GetObjectStore("http://old" + request.Location).CopyObjects())
		f.finishEnvelopes(4)
		f.waitForEviction()

		writeEndpoint("http://new")
		f.InjectFaults("stop b", "start b")
		time.Sleep(20 * time.Second)
		require.Equal(t, client.StateCatchingUp, f.getSiteStatus("b").State)
		f.waitForArchive("b", "names the endpoint", func(status *archiveapi.Status) bool { return strings.Contains(status.Error, "has endpoint http://new") })
		f.requireAllFiles("b")

		f.waitForAttachment("b", request)
		f.WaitForState("b", client.StateInSync)
		f.InjectFaults("kill a")
		f.requireAllFiles("b")
	}, withFourShards)
}

// The node that serves the command has read the former endpoint, and the other nodes read that of an incomplete copy.
func TestAttachOfASettingRecordsNoEndpointOfACopy(t *testing.T) {
	runArchiverTest(t, func(t *testing.T, f *archiverFixture) {
		request := archiveapi.AttachRequest{Location: "s3://bucket/b", CredentialsFile: filepath.Join(t.TempDir(), "s3.json"), ArchiveAfter: "0s"}
		writeEndpoint := func(endpoint string) error {
			return os.WriteFile(request.CredentialsFile, fmt.Appendf(nil, `{"endpoint":%q,"access_key_id":"id","secret_access_key":"secret"}`, endpoint), 0o600)
		}
		require.NoError(t, writeEndpoint("http://old"))
		f.waitForAttachment("b", request)
		oldStore := f.Virtual.GetObjectStore("http://old" + request.Location)
		f.Virtual.GetObjectStore("http://new" + request.Location).ReplaceObjects(oldStore.CopyObjects())
		f.finishEnvelopes(4)
		f.waitUntilArchived("b")

		oldStore.SetFault(func(ctx context.Context, _, _ string) error { return clock.Sleep(ctx, 500*time.Millisecond) })
		var attachErr error
		var attach sync.WaitGroup
		attach.Go(func() { attachErr = f.attachArchive("b", archiveapi.AttachRequest{IsEvictionEnabled: new(false)}) })
		time.Sleep(300 * time.Millisecond)
		require.NoError(t, writeEndpoint("http://new"))
		attach.Wait()
		f.InjectFaults("stop b", "start b")
		time.Sleep(20 * time.Second)
		require.Equal(t, client.StateCatchingUp, f.getSiteStatus("b").State)
		require.ErrorContains(t, attachErr, "compare their mounts or credentials files")
	}, withFourShards)
}
