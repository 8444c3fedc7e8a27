package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/files/transfer"
)

// requireNoProof fails if any node would serve the unreferenced file.
func (c *testCluster) requireNoProof(file testFile) {
	for _, node := range c.nodes {
		files, err := node.Downloader.FindUnprovenFiles(c.ctx, []ids.FileKey{file.Key})
		require.NoError(c.tb, err)
		require.Len(c.tb, files, 1, "node %s has a proof", node.self)
	}
}

// pauseReader ends after duration.
type pauseReader struct{ duration time.Duration }

func (p pauseReader) Read([]byte) (int, error) {
	time.Sleep(p.duration)
	return 0, io.EOF
}

func TestUploadWithAWrongHashDoesNotReviveAFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file := c.newFile(smallSize)
	c.reviveDeletedFile(file, c.siteNodes[ids.SiteA][0])
	body := io.MultiReader(bytes.NewReader(make([]byte, 3*transfer.InitialWindow)), pauseReader{2 * peerLookupInterval})
	_, err := c.getNode(ids.SiteB, 1).Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: body})
	requireCode(t, problem.HashMismatch, err)
	c.requireNoProof(file)
}

// silentRecords fails each search for references while isSilent.
type silentRecords struct {
	testRecords
	isSilent     atomic.Bool
	failureCount atomic.Int32
}

func (r *silentRecords) FindReferenced(ctx context.Context, keys []ids.FileKey) ([]bool, error) {
	if r.isSilent.Load() && len(keys) > 0 {
		r.failureCount.Add(1)
		return nil, errors.New("a shard does not answer")
	}
	return r.testRecords.FindReferenced(ctx, keys)
}

func TestComparisonWithoutAnAnswerOfTheShardsDoesNotReviveAFile(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	deleted, referenced := c.newFile(smallSize), c.newFile(smallSize)
	c.reviveDeletedFile(deleted, c.siteNodes[ids.SiteA][0])
	c.reviveDeletedFile(referenced, c.siteNodes[ids.SiteA][0])
	records := &silentRecords{testRecords: testRecords{referenced: []ids.FileKey{referenced.Key}}}
	records.isSilent.Store(true)
	c.startComparisons(records, testGracePeriod)
	c.waitUntil(func(t *assert.CollectT) { require.Greater(t, records.failureCount.Load(), int32(12)) })
	require.Empty(t, records.listOwed())
	c.requireNoProof(deleted)
	require.False(t, c.getNode(ids.SiteB, 1).Coverage.IsCovered())

	records.isSilent.Store(false)
	c.waitUntil(func(t *assert.CollectT) { require.Equal(t, getInfos(referenced), records.listOwed()) })
	c.requireNoProof(deleted)
}

func TestRepairOfADamagedCopyFetchesOnlyAFileThatExists(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	deleted, referenced, holder := c.newFile(smallSize), c.newFile(smallSize), c.siteNodes[ids.SiteB][0]
	files := []testFile{deleted, referenced}
	for _, file := range files {
		c.reviveDeletedFile(file, c.siteNodes[ids.SiteA][0])
	}
	for _, file := range files {
		c.killWithCopy(holder, file)
		c.corruptCopy(holder, file, 0)
		c.startNode(holder)
	}
	node := c.nodes[holder]
	node.SuspectFiles.records.Store(new(Records(&testRecords{referenced: []ids.FileKey{referenced.Key}})))
	c.waitUntil(func(t *assert.CollectT) {
		require.Empty(t, node.Repairer.restoreFiles(c.ctx, getKeys(getInfos(files...))))
	})
	c.requireNoProof(deleted)
	c.requireDurable(ids.SiteB, referenced)
	lostKeys, _ := node.Losses.ListLostFiles()
	require.Empty(t, lostKeys)
}

// The store's clock is ahead of the wall clock, as after a start with a wall clock that is set back.
func TestCopyWhoseUploadTimeIsAheadOfTheClockIsNoProof(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.killWithAgedCopy(holder, file, -10*time.Minute, pack.OriginUpload)
	require.NoError(t, os.RemoveAll(filepath.Join(c.getDirectory(holder), "files/index"))) // The replay raises the store's clock.
	c.startNode(holder)
	c.requireNoProof(file)
	c.waitForReplicas(ids.SiteA, file)
	c.requireNoProof(file)
}

func TestUploadFromBeforeTheStartIsMeasuredByTheAgreedTime(t *testing.T) {
	for name, downtime := range map[string]time.Duration{"short downtime": 0, "long downtime": 2 * testGracePeriod} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, file, holder := startAfterDelete(t)
			c.killWithAgedCopy(holder, file, 0, pack.OriginUpload)
			var isCertain atomic.Bool
			c.readAgreedTime = func() (time.Time, bool) { return time.Now().Add(downtime), isCertain.Load() }
			c.startNode(holder)
			// Until a node has connected to the holder again, the other two answers rule the file out.
			for _, node := range c.siteNodes[ids.SiteA] {
				var found location
				c.waitUntil(func(t *assert.CollectT) {
					locations, err := c.nodes[node].Quorum.collectEvidence(c.ctx, []ids.FileKey{file.Key})
					require.NoError(t, err)
					found = locations[0]
					require.True(t, found.hasAnswerFrom(holder))
				})
				require.Equal(t, existenceUncertain, found.getExistence())
			}
			isCertain.Store(true)
			c.waitForReplicas(ids.SiteA, file)
			c.requireDeleted(file, downtime > 0)
		})
	}
}

func TestRepairFromOneConfirmedCopyTakesTheProofOfThePeerSite(t *testing.T) {
	t.Parallel()
	c, file, holder := startAfterDelete(t)
	c.uploadToOneSite(c.getNode(ids.SiteB, 1), file)
	c.killWithAgedCopy(holder, file, 0, pack.OriginConfirmed)
	for _, node := range c.siteNodes[ids.SiteA][1:] {
		c.wipeNode(node)
	}
	c.startNode(holder)
	c.waitForReplicas(ids.SiteA, file)
	require.True(t, c.nodes[holder].Downloader.IsProvenAtSite(c.ctx, file.Key))
}

// The nodes are down during the move, so they have no time to hand off their copies.
func TestNodesThatJoinAGroupWithFormerCopiesAreNoProof(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.isPeerGone.Store(false)
	deleted, recent := c.newFile(smallSize), c.newFile(smallSize)
	for _, node := range newNodes[:2] {
		c.putAgedCopies(recent, 0, node)
		c.killWithCopy(node, deleted)
	}
	c.announceMove(slices.Concat(newNodes[:2], oldNodes[:1]))
	for _, node := range newNodes[:2] {
		c.startNode(node)
	}
	for range 2 {
		c.requireNoProof(deleted)
		c.advanceMove()
	}
	c.stopNode(newNodes[0])
	c.startNode(newNodes[0])
	c.waitForReplicas(ids.SiteA, deleted)
	c.requireNoProof(deleted)
	c.requireDeleted(recent, false)
}
