package blob

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/placement"
)

// changePlacement publishes the next version of site a's placement.
func (c *testCluster) changePlacement(change func(index int, group *placement.FileGroup)) {
	c.changeSitePlacement(ids.SiteA, change)
}

func (c *testCluster) changeSitePlacement(site ids.Site, change func(index int, group *placement.FileGroup)) {
	previous := c.placement[site].Load()
	files := &placement.Files{Version: previous.Version + 1, Groups: slices.Clone(previous.Groups)}
	for index := range files.Groups {
		change(index, &files.Groups[index])
		files.Groups[index].Version = files.Version
	}
	c.placement[site].Store(files)
	for _, node := range c.nodes {
		node.NotifyPlacementChanged()
	}
}

func (c *testCluster) announceMove(members []ids.NodeID) {
	c.changePlacement(func(index int, group *placement.FileGroup) { group.Next = rotateMembers(members, index) })
}

// advanceMove does what the site map does: it waits for the copy passes, and starts the next phase.
func (c *testCluster) advanceMove() {
	c.waitUntil(func(t *assert.CollectT) {
		for id, node := range c.nodes {
			for _, pass := range node.Repairer.planCopyPasses() {
				require.False(t, slices.ContainsFunc(pass.sources, node.isUp), "node %s, group %d", id, pass.group)
			}
		}
	})
	c.changePlacement(func(_ int, group *placement.FileGroup) {
		advanced := placement.FileGroup{Nodes: group.GetTarget(), IsSwitched: group.Next != nil}
		if advanced.IsSwitched {
			advanced.Former = group.Nodes
		}
		*group = advanced
	})
}

// startSmallSite returns a cluster whose site a is alone, and uses only the first three of its six nodes.
func startSmallSite(t *testing.T) (c *testCluster, oldNodes, newNodes []ids.NodeID) {
	t.Parallel()
	c = newTestCluster(t, 6)
	oldNodes, newNodes = c.siteNodes[ids.SiteA][:3], c.siteNodes[ids.SiteA][3:]
	c.changePlacement(func(index int, group *placement.FileGroup) { group.Nodes = rotateMembers(oldNodes, index) })
	c.waitForAuthority()
	c.isPeerGone.Store(true)
	return c, oldNodes, newNodes
}

// freezePlacement keeps node at its present version until it asks for a newer one.
func (c *testCluster) freezePlacement(node *testNode) {
	c.frozenPlacements.Store(node.self, c.placement[ids.SiteA].Load())
}

func requireAbsence(c *testCluster, node *testNode, expected []ids.FileInfo, files ...testFile) {
	c.tb.Helper()
	absent, err := node.Resolver.FindAbsent(c.ctx, getInfos(files...))
	require.NoError(c.tb, err)
	require.Equal(c.tb, expected, absent)
}

func TestMoveOfAllReplicasUnderLoadFailsNoRequest(t *testing.T) {
	c, _, newNodes := startSmallSite(t)
	requireMoveUnderLoad(t, c, newNodes)
}

func TestMoveOfOneReplicaUnderLoadFailsNoRequest(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	requireMoveUnderLoad(t, c, []ids.NodeID{oldNodes[1], oldNodes[2], newNodes[0]})
}

// requireMoveUnderLoad moves all groups of site a to newNodes, and requires that no request fails and that repair ends.
func requireMoveUnderLoad(t *testing.T, c *testCluster, newNodes []ids.NodeID) {
	node, files, unknown := c.getNode(ids.SiteA, 1), c.newFiles(30), c.newFile(8)
	for _, file := range files {
		c.uploadFile(node, file)
	}
	stop := startLoad(c, c.getNode(ids.SiteA, 6))
	for _, step := range []func(){func() { c.announceMove(newNodes) }, c.advanceMove, c.advanceMove} {
		step()
		c.requireDownloads(node, files...)
		requireAbsence(c, node, getInfos(unknown), append(files, unknown)...)
	}
	files = append(files, stop()...)
	for _, file := range files {
		require.GreaterOrEqual(t, countCommon(c.getHolders(ids.SiteA, file), newNodes), writeQuorum)
	}
	c.waitForReplicas(ids.SiteA, files...)
	c.waitForAuthority()
	waitForStats(c, len(files), false)
}

func countCommon(nodes, others []ids.NodeID) int {
	return len(slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool { return !slices.Contains(others, node) }))
}

func TestNodeWithOldPlacementIsRefusedAndRepeats(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	// The seventh node is in no list, so the move does not wait for it.
	c.startNode(ids.NewNodeID(ids.SiteA, 7))
	stale, oldPlacement := c.getNode(ids.SiteA, 7), c.placement[ids.SiteA].Load()
	c.announceMove(newNodes)
	c.advanceMove()
	c.advanceMove()
	onNewNodes, onOldNodes := c.newFile(smallSize), c.newFile(smallSize)
	c.uploadFile(c.getNode(ids.SiteA, 4), onNewNodes)

	c.frozenPlacements.Store(stale.self, oldPlacement)
	requireAbsence(c, stale, nil, onNewNodes)
	for _, file := range c.newFiles(1) {
		c.frozenPlacements.Store(stale.self, oldPlacement)
		require.True(t, c.uploadFile(stale, file).IsNew)
		require.GreaterOrEqual(t, countCommon(c.getHolders(ids.SiteA, file), newNodes), writeQuorum, "size %d", file.Size)
	}
	c.putCopies(onOldNodes, oldNodes...)
	oldStamp := stamp{placementVersion: oldPlacement.Version}
	answers := c.nodes[oldNodes[0]].Local.lookUpLocal(lookup{mode: modePin, stamp: oldStamp, keys: []ids.FileKey{onOldNodes.Key}})
	require.Equal(t, []answer{answerOtherPlacement}, answers)
}

func TestRepeatedUploadWaitsForItsOnlyHolder(t *testing.T) {
	c := newTestCluster(t, 3)
	reader, holder, file := c.getNode(ids.SiteA, 1), c.getNode(ids.SiteA, 2).self, c.newFile(smallSize)
	c.putCopies(file, holder)
	read := newChunkRead(file.Key, 0)
	require.NoError(t, reader.Quorum.readFromOnlyHolder(c.ctx, holder, read))
	require.Equal(t, file.data, read.data)
	c.network.SetStalled(holder, true)
	defer c.network.SetStalled(holder, false)
	startTime := time.Now()
	require.True(t, problem.HasCode(reader.Quorum.readFromOnlyHolder(c.ctx, holder, read), problem.Unavailable))
	require.GreaterOrEqual(t, time.Since(startTime), siteReadTimeout)
}

func TestLastPassWaitsUntilASourceRefusesOldWrites(t *testing.T) {
	c, oldNodes, newNodes := startSmallSite(t)
	c.announceMove(newNodes)
	for _, node := range oldNodes {
		c.freezePlacement(c.nodes[node])
	}
	c.advanceMove()
	late := c.newFile(smallSize)
	c.uploadFile(c.nodes[oldNodes[0]], late)
	for _, progress := range c.nodes[newNodes[0]].Repairer.GetProgress(false) {
		require.Zero(t, countCommon(progress.CopiedFrom, oldNodes))
	}
	requireAbsence(c, c.nodes[newNodes[0]], nil, late)
	c.frozenPlacements.Clear()
	c.advanceMove()
	require.Subset(t, c.getHolders(ids.SiteA, late), newNodes)
}

// callbackReader calls its function when it is read, and has no content.
type callbackReader func()

func (call callbackReader) Read([]byte) (int, error) {
	call()
	return 0, io.EOF
}

func TestLargeUploadOutlastsAMove(t *testing.T) {
	c, _, newNodes := startSmallSite(t)
	file := c.newFile(largeSize)
	move := callbackReader(func() {
		c.announceMove(newNodes)
		c.advanceMove()
		c.advanceMove()
	})
	body := io.MultiReader(bytes.NewReader(file.data[:largeSize/2]), move, bytes.NewReader(file.data[largeSize/2:]))
	_, err := c.getNode(ids.SiteA, 1).Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: body})
	require.NoError(t, err)
	require.GreaterOrEqual(t, countCommon(c.getHolders(ids.SiteA, file), newNodes), writeQuorum)
}

// TestLostCopyIsNeverReportedAbsent gives a file to two nodes, stops one, and rolls the other back. An empty
// disk is the oldest state to roll back to.
func TestLostCopyIsNeverReportedAbsent(t *testing.T) {
	for name, isMoving := range map[string]bool{"stable": false, "moving": true} {
		t.Run(name, func(t *testing.T) {
			c, oldNodes, newNodes := startSmallSite(t)
			rolledBack, holder, file := oldNodes[0], oldNodes[1], c.newFile(smallSize)
			c.uploadFile(c.nodes[holder], c.newFile(smallSize))
			c.stopNode(rolledBack)
			backup := filepath.Join(t.TempDir(), "backup")
			require.NoError(t, os.CopyFS(backup, os.DirFS(c.getDirectory(rolledBack))))
			c.startNode(rolledBack)
			c.waitForAuthority()
			if isMoving {
				c.announceMove(append([]ids.NodeID{rolledBack}, newNodes[:2]...))
				c.advanceMove()
			}
			c.killNode(holder)
			c.stopNode(rolledBack)
			require.NoError(t, os.RemoveAll(c.getDirectory(rolledBack)))
			require.NoError(t, os.CopyFS(c.getDirectory(rolledBack), os.DirFS(backup)))
			c.startNode(rolledBack)
			// By now the node has compared with all members that are up.
			c.waitUntil(func(t *assert.CollectT) {
				state := c.nodes[rolledBack].groups.getState(file.Key.GetGroup())
				assert.Zero(t, state.unverified&state.upMask)
			})
			_, err := c.nodes[newNodes[2]].Resolver.FindAbsent(c.ctx, getInfos(file))
			requireCode(t, problem.Unavailable, err)
			require.Positive(t, c.getSiteStats(ids.SiteA).UnderReplicatedGroups+len(c.nodes[rolledBack].Repairer.planCopyPasses()))
		})
	}
}

func TestMoveWithoutTwoFailedNodesVoidsACheckpoint(t *testing.T) {
	before := &placement.Files{Groups: []placement.FileGroup{{Version: 1, Nodes: []ids.NodeID{1, 2, 3}}}}
	after := &placement.Files{Groups: []placement.FileGroup{{Version: 2, Nodes: []ids.NodeID{1, 4, 5}}}}
	checkpoint := &coverageView{tokens: tokenMap{1: 1, 2: 2, 3: 3}, files: before}
	require.False(t, hasLostWriteQuorum(checkpoint, tokenMap{1: 1, 2: 2}, after, 0))
	require.True(t, hasLostWriteQuorum(checkpoint, tokenMap{1: 1}, after, 0))
}
