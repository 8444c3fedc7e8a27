package virtual

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/domain/archiveapi"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

// The sizes of the two versions of each envelope's document.
const archivedOriginalSize, archivedFinalSize = 100 << 10, 120 << 10

type archiverFixture struct {
	*scenario.Scenario
	t *testing.T
	// envelopeIDs and files are those of finishEnvelopes.
	envelopeIDs []string
	files       []history.File
}

func withArchiveAfter(delay time.Duration) func(*testcluster.Options) {
	return func(options *testcluster.Options) { options.ArchiveAfter = &delay }
}

func failStoreOperation(context.Context, string, string) error {
	return errors.New("the store is down")
}

func runArchiverTest(t *testing.T, test func(*testing.T, *archiverFixture), adjustments ...func(*testcluster.Options)) {
	t.Helper()
	scenario.RunVirtual(t, func(t *testing.T, s *scenario.Scenario) { test(t, &archiverFixture{Scenario: s, t: t}) }, adjustments...)
}

// finishEnvelopes creates, signs and voids count envelopes at site a.
func (f *archiverFixture) finishEnvelopes(count int) {
	originals := make([]history.File, count)
	for index := range originals {
		originals[index] = history.NewFile(archivedOriginalSize)
		f.files = append(f.files, originals[index], originals[index].AppendBytes(archivedFinalSize-archivedOriginalSize))
	}
	creates := f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc { return f.NewCreate(originals[index]) })
	f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc {
		return f.NewAction(creates[index].EnvelopeID, client.StepSign, originals[index].AppendBytes(archivedFinalSize-archivedOriginalSize))
	})
	f.SendConcurrently("a", count, func(index int) scenario.AttemptFunc { return f.NewAction(creates[index].EnvelopeID, client.StepVoid) })
	for _, create := range creates {
		f.envelopeIDs = append(f.envelopeIDs, create.EnvelopeID)
	}
}

func (f *archiverFixture) getArchiveOperator(site string) *admin.ArchiveOperator {
	operator, err := admin.NewArchiveOperator(f.File, site, nil, io.Discard)
	require.NoError(f.t, err)
	return operator
}

func (f *archiverFixture) attachArchive(site string, request archiveapi.AttachRequest) error {
	return f.getArchiveOperator(site).AttachArchive(f.t.Context(), request)
}

func (f *archiverFixture) attachOwnArchives(sites ...string) {
	for _, site := range sites {
		f.WaitUntil("the archive is attached", func() error {
			return f.attachArchive(site, archiveapi.AttachRequest{Location: f.Virtual.GetArchiveLocation(site), ArchiveAfter: "0s", IsEvictionEnabled: new(true)})
		})
	}
}

func (f *archiverFixture) waitForArchive(site, description string, isExpected func(*archiveapi.Status) bool) (status *archiveapi.Status) {
	f.t.Helper()
	f.WaitUntil("the archive of site "+site+" "+description, func() (err error) {
		if status, err = f.getArchiveOperator(site).GetStatus(f.t.Context()); err == nil && !isExpected(status) {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("its status is %+v", status)
		}
		return err
	})
	return status
}

func (f *archiverFixture) waitUntilArchived(sites ...string) {
	f.t.Helper()
	for _, site := range sites {
		f.waitForArchive(site, "has all envelopes", func(status *archiveapi.Status) bool {
			return int(status.EnvelopeCount) == len(f.envelopeIDs) && status.DamagedCount == 0 && status.BackfillingShardCount == 0 && status.Error == ""
		})
	}
}

func (f *archiverFixture) auditArchive(site string, includesScrub bool) *archiveapi.Status {
	status, err := f.getArchiveOperator(site).AuditArchive(f.t.Context(), includesScrub)
	require.NoError(f.t, err)
	return status
}

func (f *archiverFixture) listBundles(store objectstore.Store) (keys []string) {
	for object, err := range store.List(f.t.Context(), "", "") {
		require.NoError(f.t, err)
		if object.Key != sitearchive.IdentityKey {
			keys = append(keys, object.Key)
		}
	}
	return keys
}

func (f *archiverFixture) readObject(store objectstore.Store, key string) []byte {
	body, err := store.Get(f.t.Context(), key, 0, objectstore.ToEnd)
	require.NoError(f.t, err)
	defer body.Close()
	content, err := io.ReadAll(body)
	require.NoError(f.t, err)
	return content
}

func (f *archiverFixture) writeObject(store objectstore.Store, key string, content []byte) {
	require.NoError(f.t, store.Put(f.t.Context(), key, int64(len(content)), bytes.NewReader(content)))
}
