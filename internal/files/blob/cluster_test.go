package blob

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/nodehealth"
	"serafin.example/store/internal/domain/nodehealth/nodehealthtest"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
	"serafin.example/store/internal/net/transport/transporttest"
)

const (
	smallSize = 4 << 10
	// largeSize has more chunks than a stream's window, and a partial last chunk.
	largeSize = 4*pack.ChunkSize + 12345
	// testTimeout only keeps a broken test from hanging.
	testTimeout     = time.Minute
	testGracePeriod = time.Hour
)

var testTenant = ids.NewTenant("test")

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	os.Exit(m.Run())
}

type testFile struct {
	ids.FileInfo
	data []byte
}

func newTestFile(seed uint64, size int) testFile {
	var chachaSeed [32]byte
	binary.BigEndian.PutUint64(chachaSeed[:], seed)
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(chachaSeed).Read(data)
	return testFile{ids.FileInfo{Key: ids.NewFileKey(testTenant, sha256.Sum256(data)), Size: int64(size)}, data}
}

func getInfos(files ...testFile) (infos []ids.FileInfo) {
	for _, file := range files {
		infos = append(infos, file.FileInfo)
	}
	return infos
}

type testNode struct {
	*Service
	packs     *pack.Store
	transport *transport.Transport
}

// testCluster runs two sites with real transports and pack stores. Liveness reports only what a test
// sets, so a stopped or stalled node counts as up until setDown.
type testCluster struct {
	version   clusterversion.Version
	tb        testing.TB
	ctx       context.Context
	directory string
	network   *transporttest.Network
	siteNodes [2][]ids.NodeID
	nodes     map[ids.NodeID]*testNode
	placement [2]atomic.Pointer[placement.Files]
	// frozenPlacements maps a node to an earlier *placement.Files that it still uses.
	frozenPlacements sync.Map
	downNodes        sync.Map
	// fullNodes holds the nodes whose fillableFS reports no free space.
	fullNodes sync.Map
	// openErrors maps a node to the error with which its fillableFS opens streamed packs.
	openErrors sync.Map
	// streamedReadDelay is the time.Duration that each read of a streamed pack takes.
	streamedReadDelay atomic.Int64
	// syncDelay is the time.Duration that each SyncData of a created file takes.
	syncDelay atomic.Int64
	// readAgreedTime is the option of the nodes that start from now on.
	readAgreedTime func() (time.Time, bool)
	// misplacedGroups maps a node to its last argument of Options.RecordMisplacedGroups.
	misplacedGroups sync.Map
	// isPeerGone is the verdict of both sites.
	isPeerGone atomic.Bool
	epoch      atomic.Uint64
	lastSeed   atomic.Uint64
}

// clusterSlots bounds the clusters that run at once. Most tests wait for timers, so it exceeds the
// number of cores on a small machine, but too many clusters would starve each other's nodes.
var clusterSlots = make(chan struct{}, 6)

func newTestCluster(tb testing.TB, nodesPerSite int) *testCluster {
	return newTestClusterAtVersion(tb, nodesPerSite, clusterversion.Current)
}

func newTestClusterAtVersion(tb testing.TB, nodesPerSite int, version clusterversion.Version) *testCluster {
	clusterSlots <- struct{}{}
	tb.Cleanup(func() { <-clusterSlots })
	ctx, cancel := context.WithTimeout(tb.Context(), testTimeout)
	tb.Cleanup(cancel)
	c := &testCluster{
		tb: tb, ctx: ctx, directory: tb.TempDir(), network: transporttest.NewNetwork(tb),
		nodes: map[ids.NodeID]*testNode{}, version: version,
	}
	for _, site := range []ids.Site{ids.SiteA, ids.SiteB} {
		for index := range nodesPerSite {
			c.siteNodes[site] = append(c.siteNodes[site], ids.NewNodeID(site, uint16(index+1)))
		}
		c.setPlacement(c.siteNodes[site])
	}
	tb.Cleanup(func() {
		for node := range c.nodes {
			c.stopNode(node)
		}
	})
	// All nodes listen before the first one dials, because a failed dial makes the calls of the next 50 ms fail.
	transports := map[ids.NodeID]*transport.Transport{}
	for _, node := range slices.Concat(c.siteNodes[:]...) {
		transports[node] = c.network.StartTransport(node)
	}
	for _, node := range slices.Concat(c.siteNodes[:]...) {
		c.startService(node, c.openPacks(node), transports[node])
	}
	return c
}

// runAtBothSizes runs test with three nodes per site, and with six, where groups have substitutes.
func runAtBothSizes(t *testing.T, test func(*testing.T, *testCluster)) {
	t.Parallel()
	for _, nodesPerSite := range []int{3, 6} {
		t.Run(fmt.Sprintf("%d nodes", nodesPerSite), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, nodesPerSite)
			c.waitForAuthority()
			test(t, c)
		})
	}
}

// setPlacement gives each group a rotation of members, all of one site.
func (c *testCluster) setPlacement(members []ids.NodeID) {
	files := &placement.Files{Version: 1, Groups: make([]placement.FileGroup, ids.FileGroupCount)}
	for group := range files.Groups {
		files.Groups[group].Nodes = rotateMembers(members, group)
	}
	c.placement[members[0].GetSite()].Store(files)
}

func rotateMembers(members []ids.NodeID, group int) (list []ids.NodeID) {
	for index := range min(len(members), maxListLength) {
		list = append(list, members[(group+index)%len(members)])
	}
	return list
}

func (c *testCluster) getList(site ids.Site, file testFile) []ids.NodeID {
	return c.placement[site].Load().Groups[file.Key.GetGroup()].Nodes
}

func (c *testCluster) getDirectory(node ids.NodeID) string {
	return filepath.Join(c.directory, node.String())
}

func (c *testCluster) openPacks(node ids.NodeID) *pack.Store {
	packs, err := pack.Open(pack.Options{FS: fillableFS{vfs.Default, c, node}, Directory: filepath.Join(c.getDirectory(node), "files"), OnFatal: func(err error) { c.tb.Error(err) }})
	require.NoError(c.tb, err)
	return packs
}

func (c *testCluster) startNode(node ids.NodeID) {
	c.startService(node, c.openPacks(node), c.network.StartTransport(node))
}

func (c *testCluster) startService(node ids.NodeID, packs *pack.Store, nodeTransport *transport.Transport) {
	started := &testNode{packs: packs, transport: nodeTransport}
	err := started.transport.GetClusterVersion().RaiseVersion(c.version)
	require.NoError(c.tb, err)
	started.Service, err = New(Options{
		Transport: started.transport, Packs: packs, SpoolDirectory: filepath.Join(c.getDirectory(node), "spool"),
		LossPath:    filepath.Join(c.getDirectory(node), "lost-files"),
		GracePeriod: testGracePeriod, ReadAgreedTime: c.readAgreedTime,
		GetPeerNodes: func() []ids.NodeID { return c.siteNodes[node.GetSite().GetPeer()] },
		GetSiteNodes: func() []ids.NodeID { return c.siteNodes[node.GetSite()] },
		GetPlacement: func() *placement.Files {
			if frozen, isFrozen := c.frozenPlacements.Load(node); isFrozen {
				return frozen.(*placement.Files)
			}
			return c.placement[node.GetSite()].Load()
		},
		RecordMisplacedGroups: func(_ context.Context, groups []byte) error {
			c.misplacedGroups.Store(node, groups)
			return nil
		},
		GetStrayGroups: func(holder ids.NodeID) []byte {
			groups, _ := c.misplacedGroups.LoadOrStore(holder, []byte(nil))
			return groups.([]byte)
		},
		RequestPlacement: func(ids.NodeID) { c.frozenPlacements.Delete(node) },
		GetEpoch:         c.epoch.Load, IsPeerSiteGone: c.isPeerGone.Load,
		Health: nodehealth.New(node, nodehealthtest.Liveness{IsPeerGone: c.isPeerGone.Load, IsNodeUp: func(other ids.NodeID) bool {
			_, isDown := c.downNodes.Load(other)
			return !isDown
		}}),
	})
	require.NoError(c.tb, err)
	c.nodes[node] = started
	c.downNodes.Delete(node)
}

func (c *testCluster) stopNode(node ids.NodeID) {
	stopped := c.nodes[node]
	delete(c.nodes, node)
	_ = stopped.transport.Close() // The network's cleanup may have closed it.
	stopped.Close()
	require.NoError(c.tb, stopped.packs.Close())
}

// killNode stops a node and reports it as down.
func (c *testCluster) killNode(node ids.NodeID) {
	c.stopNode(node)
	c.downNodes.Store(node, true)
}

// wipeNode restarts a node on an empty disk.
func (c *testCluster) wipeNode(node ids.NodeID) {
	c.stopNode(node)
	require.NoError(c.tb, os.RemoveAll(c.getDirectory(node)))
	c.startNode(node)
}

func (c *testCluster) getNode(site ids.Site, number uint16) *testNode {
	return c.nodes[ids.NewNodeID(site, number)]
}

// getOtherNode returns a running node of site that is not among excluded.
func (c *testCluster) getOtherNode(site ids.Site, excluded ...ids.NodeID) *testNode {
	for _, node := range slices.Backward(c.siteNodes[site]) {
		if c.nodes[node] != nil && !slices.Contains(excluded, node) {
			return c.nodes[node]
		}
	}
	panic("all nodes are excluded")
}

func (c *testCluster) newFile(size int) testFile { return newTestFile(c.lastSeed.Add(1), size) }

// newFiles returns smallCount small files and one large file.
func (c *testCluster) newFiles(smallCount int) (files []testFile) {
	for range smallCount {
		files = append(files, c.newFile(smallSize))
	}
	return append(files, c.newFile(largeSize))
}

func (c *testCluster) uploadFile(node *testNode, file testFile) *Upload {
	upload, err := node.Uploader.Upload(c.ctx, UploadRequest{Tenant: testTenant, ExpectedHash: new(file.Key.GetHash()), Body: bytes.NewReader(file.data)})
	require.NoError(c.tb, err)
	require.Equal(c.tb, file.FileInfo, upload.FileInfo)
	return upload
}

func (c *testCluster) uploadToBothSites(node *testNode, files ...testFile) {
	for _, file := range files {
		require.NoError(c.tb, c.uploadFile(node, file).WaitForPeer(c.ctx))
	}
}

// uploadToOneSite returns when the files are on all replicas that are running.
func (c *testCluster) uploadToOneSite(node *testNode, files ...testFile) {
	c.isPeerGone.Store(true)
	defer c.isPeerGone.Store(false)
	for _, file := range files {
		c.uploadFile(node, file)
	}
	c.waitUntil(func(t *assert.CollectT) {
		for _, file := range files {
			for _, replica := range placement.GetReplicas(c.getList(node.self.GetSite(), file)) {
				assert.True(t, c.nodes[replica] == nil || slices.Contains(c.getHolders(replica.GetSite(), file), replica))
			}
		}
	})
}

// putCopies stores file on the given nodes, without the Service's knowledge.
func (c *testCluster) putCopies(file testFile, nodes ...ids.NodeID) {
	for _, node := range nodes {
		results := make(chan error, 1)
		c.nodes[node].packs.Put(file.Key, file.data, time.Now(), pack.OriginUpload, func(_ bool, err error) { results <- err })
		require.NoError(c.tb, <-results)
	}
}

func (c *testCluster) getHolders(site ids.Site, file testFile) (holders []ids.NodeID) {
	for node, running := range c.nodes {
		if _, err := running.packs.Stat(file.Key); err == nil && node.GetSite() == site {
			holders = append(holders, node)
		}
	}
	return holders
}

func (c *testCluster) requireDurable(site ids.Site, files ...testFile) {
	c.tb.Helper()
	for _, file := range files {
		require.GreaterOrEqual(c.tb, len(c.getHolders(site, file)), writeQuorum, "file of size %d", file.Size)
	}
}

// corruptCopy flips a bit on node's disk in the byte of file at offset.
func (c *testCluster) corruptCopy(node ids.NodeID, file testFile, offset int) {
	const patternLength = 32
	isFound := false
	require.NoError(c.tb, filepath.WalkDir(c.getDirectory(node), func(path string, _ fs.DirEntry, _ error) error {
		content, _ := os.ReadFile(path) // Directories, and files that the index has just removed, count as empty.
		for start := 0; ; start++ {
			index := bytes.Index(content[start:], file.data[offset:offset+patternLength])
			if index < 0 {
				return nil
			}
			target, err := os.OpenFile(path, os.O_WRONLY, 0)
			if os.IsNotExist(err) {
				return nil // It was a duplicate that a late transfer has discarded.
			}
			isFound, start = true, start+index
			require.NoError(c.tb, err)
			_, err = target.WriteAt([]byte{content[start] ^ 1}, int64(start))
			require.NoError(c.tb, err)
			require.NoError(c.tb, target.Close())
		}
	}))
	require.True(c.tb, isFound, "node %s has no copy to corrupt", node)
}

func (c *testCluster) waitUntil(check func(*assert.CollectT)) {
	c.tb.Helper()
	require.EventuallyWithT(c.tb, check, testTimeout, 50*time.Millisecond)
}

// waitForAuthority waits until no running node has repair work.
func (c *testCluster) waitForAuthority() {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		for _, node := range c.nodes {
			require.Empty(t, node.groups.getHints())
			for group := range ids.FileGroup(ids.FileGroupCount) {
				if state := node.groups.getState(group); state.unverified|state.stale != 0 {
					require.Fail(t, "repair is pending", "node %s, group %d: %+v", node.self, group, state)
				}
			}
		}
	})
}

// waitForReplicas waits until each file is on exactly its three replicas.
func (c *testCluster) waitForReplicas(site ids.Site, files ...testFile) {
	c.tb.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		for _, file := range files {
			require.ElementsMatch(t, placement.GetReplicas(c.getList(site, file)), c.getHolders(site, file))
		}
	})
}

func (c *testCluster) getSiteStats(site ids.Site) (sum Stats) {
	for node, running := range c.nodes {
		if node.GetSite() == site {
			stats := running.GetStats()
			sum.FilesStored += stats.FilesStored
			sum.UnderReplicatedGroups += stats.UnderReplicatedGroups
		}
	}
	return sum
}

func (c *testCluster) downloadFile(node *testNode, key ids.FileKey) ([]byte, error) {
	reader, size, err := node.Downloader.Open(c.ctx, key)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	content := bytes.NewBuffer(make([]byte, 0, size+bytes.MinRead))
	_, err = io.Copy(content, reader)
	return content.Bytes(), err
}

func (c *testCluster) requireDownloads(node *testNode, files ...testFile) {
	c.tb.Helper()
	for _, file := range files {
		data, err := c.downloadFile(node, file.Key)
		require.NoError(c.tb, err)
		require.True(c.tb, bytes.Equal(file.data, data), "node %s returned wrong bytes for a file of size %d", node.self, file.Size)
	}
}

func startEnsure(node *testNode, isExpected bool, files ...testFile) <-chan error {
	results := make(chan error, 1)
	node.Resolver.Ensure(getInfos(files...), isExpected, ids.AnonymousCheck, func(err error) { results <- err })
	return results
}

func requireCode(tb testing.TB, code problem.Code, err error) {
	tb.Helper()
	require.True(tb, problem.HasCode(err, code), "error is %v, expected code %s", err, code)
}
