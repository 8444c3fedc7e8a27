package blob

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

func TestEnsureWakesOnArrival(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		// With the peer site gone, only the arrival can end the wait.
		c.isPeerGone.Store(true)
		gate, file := c.getNode(ids.SiteB, 1), c.newFile(smallSize)
		results := make(chan []location, 1)
		gate.Quorum.startQuery(queryOptions{mode: modePin, keys: []ids.FileKey{file.Key}, arrivalWait: testTimeout}, func(locations []location) { results <- locations })
		c.waitUntil(func(t *assert.CollectT) {
			for _, replica := range placement.GetReplicas(c.getList(ids.SiteB, file)) {
				arrivals := &c.nodes[replica].Local.arrivals
				arrivals.mutex.Lock()
				assert.Len(t, arrivals.waiters, 1)
				arrivals.mutex.Unlock()
			}
		})
		c.uploadFile(c.getNode(ids.SiteB, 2), file)
		require.True(t, (<-results)[0].isDurable())
	})
}

func TestArrivalTimeoutFollowsRecentWaits(t *testing.T) {
	var estimator arrivalEstimator
	now := time.Now()
	require.Equal(t, minArrivalWait, estimator.getTimeout(now))
	for range 100 {
		now = now.Add(arrivalPeakLifetime / 10)
		estimator.recordWait(now, 0)
		estimator.recordWait(now, minArrivalWait*3/4)
		estimator.recordWait(now.Add(time.Millisecond), 0)
		require.Equal(t, minArrivalWait*3/2, estimator.getTimeout(now))
	}
	require.Equal(t, minArrivalWait, estimator.getTimeout(now.Add(2*arrivalPeakLifetime)))
	estimator.recordWait(now, time.Second)
	require.Equal(t, 300*time.Millisecond, estimator.getTimeout(now))
}

func TestEnsureFetchesLateFilesAndFailsForAbsentOnes(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		gate, files, absent := c.getNode(ids.SiteB, 1), c.newFiles(3), c.newFile(smallSize)
		c.uploadToOneSite(c.getNode(ids.SiteA, 1), files...)
		failure := startEnsure(gate, false, absent)
		require.NoError(t, <-startEnsure(gate, true, files...))
		c.requireDurable(ids.SiteB, files...)
		require.NoError(t, <-startEnsure(gate, true))

		singleCopy := c.newFile(smallSize)
		c.putCopies(singleCopy, c.getList(ids.SiteB, singleCopy)[2])
		require.NoError(t, <-startEnsure(gate, false, singleCopy))
		c.requireDurable(ids.SiteB, singleCopy)
		requireCode(t, problem.Unavailable, <-failure)
		requireNoReservations(c)
	})
}

func TestEnsureAndResolvePinAtTheCurrentEpoch(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node := c.getNode(ids.SiteA, 1)
		for _, pinFile := range []func(testFile) error{
			func(file testFile) error { return <-startEnsure(node, false, file) },
			func(file testFile) error {
				_, err := node.Resolver.Resolve(c.ctx, []ids.FileKey{file.Key})
				return err
			},
		} {
			file := c.newFile(smallSize)
			c.uploadToOneSite(node, file)
			epoch := c.epoch.Add(1)
			require.NoError(t, pinFile(file))
			for _, holder := range c.getHolders(ids.SiteA, file) {
				require.NoError(t, c.nodes[holder].Local.deleteLocal(file.Key, epoch, c.nodes[holder].packs.GetTime()))
			}
			c.requireDurable(ids.SiteA, file)
		}
	})
}

func TestFilesAtThePeerSiteAreFetched(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node, resolved, checked, opened := c.getNode(ids.SiteB, 3), c.newFiles(1), c.newFiles(1), c.newFiles(1)
		c.uploadToOneSite(c.getNode(ids.SiteA, 1), slices.Concat(resolved, checked, opened)...)
		absent, err := node.Resolver.FindAbsent(c.ctx, getInfos(resolved...))
		require.NoError(t, err)
		require.Equal(t, getInfos(resolved...), absent)

		sizes, err := node.Resolver.Resolve(c.ctx, getKeys(getInfos(resolved...)))
		require.NoError(t, err)
		require.Equal(t, []int64{smallSize, largeSize}, sizes)
		require.NoError(t, node.Resolver.Check(c.ctx, getInfos(checked...)))
		c.requireDurable(ids.SiteB, slices.Concat(resolved, checked)...)
		c.requireDownloads(node, opened...)
		c.waitForReplicas(ids.SiteB, opened...)
	})
}

func TestFetchOfSmallFileIsProgress(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file := c.newFile(smallSize)
	ctx, cancel := watchdog.WithTimeout(c.ctx, testTimeout)
	defer cancel()
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	startTime := time.Now()
	_, err := c.getNode(ids.SiteB, 1).Resolver.Resolve(ctx, []ids.FileKey{file.Key})
	require.NoError(t, err)
	require.Less(t, watchdog.GetUsedTime(ctx), time.Since(startTime), "the fetch has not restarted the timeout")
}

func TestConcurrentFetchesShareOneFlight(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteB, 1), c.newFile(smallSize)
	require.NoError(t, node.Peer.fetchBudget.Acquire(c.ctx, maxFetchBytes))
	first := node.Peer.startFetch(file.FileInfo)
	require.Same(t, first, node.Peer.startFetch(file.FileInfo))
	node.Peer.fetchBudget.Release(maxFetchBytes)
	require.Error(t, first.waitUntilFinished(c.ctx))
}

// TestOlderFlightIsNoProofOfAbsence lets a request join a flight that looked before the file's upload.
func TestOlderFlightIsNoProofOfAbsence(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteB, 1), c.newFile(smallSize)
	isJoined := make(chan struct{})
	older := node.startFlight(&node.Peer.fetches, file.Key, func(context.Context, *flight) error {
		<-isJoined
		return errAbsent
	})
	c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
	require.NoError(t, node.Peer.fetchForRequest(c.ctx, file.Key, time.Now(), func(state *flight) error {
		if state == older {
			close(isJoined)
		}
		return state.waitUntilFinished(c.ctx)
	}))
}

// requireUncertain checks that every negative answer about file is 503, and that it lasts through some repair rounds.
func requireUncertain(c *testCluster, node *testNode, file testFile) {
	c.tb.Helper()
	for range 2 {
		_, err := c.downloadFile(node, file.Key)
		requireCode(c.tb, problem.Unavailable, err)
		_, err = node.Resolver.Resolve(c.ctx, []ids.FileKey{file.Key})
		requireCode(c.tb, problem.Unavailable, err)
		requireCode(c.tb, problem.Unavailable, node.Resolver.Check(c.ctx, getInfos(file)))
		time.Sleep(2 * repairInterval)
	}
}

func TestNotFoundNeedsBothSites(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node, file := c.getNode(ids.SiteA, 1), c.newFile(smallSize)
		c.uploadToBothSites(node, file)
		otherTenantKey := ids.NewFileKey(ids.NewTenant("other"), file.Key.GetHash())
		_, err := c.downloadFile(node, otherTenantKey)
		requireCode(t, problem.NotFound, err)
		requireCode(t, problem.Unavailable, node.Resolver.Check(c.ctx, []ids.FileInfo{{Key: otherTenantKey}}))

		c.isPeerGone.Store(true)
		requireUncertain(c, node, c.newFile(smallSize))
		c.isPeerGone.Store(false)
		for _, peer := range c.siteNodes[ids.SiteB] {
			c.stopNode(peer)
		}
		requireUncertain(c, node, c.newFile(smallSize))
	})
}

// TestLostCopyGivesNoFalseAbsence puts a file on two nodes only, kills one and takes the copy from the other.
func TestLostCopyGivesNoFalseAbsence(t *testing.T) {
	t.Parallel()
	for name, loseCopy := range map[string]func(*testCluster, ids.NodeID, testFile){
		"wiped": func(c *testCluster, node ids.NodeID, _ testFile) { c.wipeNode(node) },
		"corrupted": func(c *testCluster, node ids.NodeID, file testFile) {
			c.corruptCopy(node, file, 0)
			c.nodes[node].Local.lookUpLocal(lookup{mode: modeVerify, keys: []ids.FileKey{file.Key}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runAtBothSizes(t, func(t *testing.T, c *testCluster) {
				file := c.newFile(smallSize)
				list := c.getList(ids.SiteA, file)
				survivor, loser := list[0], list[len(list)-1]
				// The nodes are stalled, so that repair cannot make a third copy.
				c.network.SetStalled(loser, true)
				c.network.SetStalled(survivor, true)
				c.downNodes.Store(survivor, true)
				c.putCopies(file, survivor, loser)
				c.killNode(survivor)
				loseCopy(c, loser, file)
				c.network.SetStalled(loser, false)
				c.network.SetStalled(survivor, false)

				requireUncertain(c, c.nodes[loser], file)
				requireUncertain(c, c.getNode(ids.SiteB, 2), file)
				_, err := c.nodes[list[1]].Resolver.FindAbsent(c.ctx, getInfos(file))
				requireCode(t, problem.Unavailable, err)
				_, err = c.nodes[list[1]].Quorum.ListGroup(c.ctx, file.Key.GetGroup(), nil, 1)
				requireCode(t, problem.Unavailable, err)

				c.startNode(survivor)
				c.waitForReplicas(ids.SiteA, file)
			})
		})
	}
}

func TestCorruptCopiesAreBypassedAndRepaired(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		for _, corruptCount := range []int{1, replicaCount} {
			for _, file := range c.newFiles(1) {
				replicas := placement.GetReplicas(c.getList(ids.SiteA, file))
				node := c.nodes[replicas[0]]
				c.uploadToBothSites(node, file)
				for _, readFile := range []func(){
					func() { c.requireDownloads(node, file) },
					func() { require.NoError(t, node.Resolver.Check(c.ctx, getInfos(file))) },
				} {
					c.waitForReplicas(ids.SiteA, file)
					c.waitForAuthority()
					for _, replica := range replicas[:corruptCount] {
						c.corruptCopy(replica, file, len(file.data)/2)
					}
					readFile()
					c.waitUntil(func(t *assert.CollectT) {
						for _, replica := range replicas {
							require.True(t, c.nodes[replica].Local.lookUpLocal(lookup{mode: modeVerify, keys: []ids.FileKey{file.Key}})[0].isHeld())
						}
					})
				}
			}
		}
	})
}

func TestWrongBytesWithValidChecksumAreNeverReturned(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	file := c.newFile(smallSize)
	list := c.getList(ids.SiteA, file)
	c.putCopies(testFile{file.FileInfo, c.newFile(smallSize).data}, list[0])
	c.putCopies(file, list[1:]...)
	c.requireDownloads(c.nodes[list[0]], file)
	c.waitForReplicas(ids.SiteA, file)
}

func TestDownloadFailsAtChunkWithoutGoodCopy(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, file := c.getNode(ids.SiteA, 1), c.newFile(largeSize)
	c.uploadToOneSite(node, file)
	for _, replica := range c.getList(ids.SiteA, file) {
		c.corruptCopy(replica, file, 4*pack.ChunkSize)
	}
	data, err := c.downloadFile(node, file.Key)
	requireCode(t, problem.Unavailable, err)
	require.True(t, bytes.HasPrefix(file.data, data))
}

func TestSeekMatchesBytesReader(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		file, random := c.newFile(largeSize), rand.New(rand.NewPCG(1, 2))
		c.uploadToOneSite(c.getNode(ids.SiteA, 1), file)
		actual, _, err := c.getOtherNode(ids.SiteA, c.getList(ids.SiteA, file)[0]).Downloader.Open(c.ctx, file.Key)
		require.NoError(t, err)
		expected := bytes.NewReader(file.data)
		for range 30 {
			offset, whence, length := random.Int64N(2*largeSize)-largeSize, random.IntN(3), random.Int64N(2*pack.ChunkSize)
			expectedOffset, expectedErr := expected.Seek(offset, whence)
			actualOffset, actualErr := actual.Seek(offset, whence)
			require.Equal(t, expectedErr == nil, actualErr == nil)
			require.Equal(t, expectedOffset, actualOffset)
			expectedData, expectedErr := io.ReadAll(io.LimitReader(expected, length))
			actualData, actualErr := io.ReadAll(io.LimitReader(actual, length))
			require.NoError(t, errors.Join(expectedErr, actualErr))
			require.True(t, bytes.Equal(expectedData, actualData))
		}
		require.NoError(t, actual.Close())
		requireNoReservations(c)
	})
}

func TestPushOfOwedFileAsksThePeer(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	node, files := c.getNode(ids.SiteA, 1), c.newFiles(1)
	c.uploadToOneSite(c.getNode(ids.SiteB, 1), files...)
	require.NoError(t, node.Peer.Push(c.ctx, getInfos(files...)))
	requireCode(t, problem.Unavailable, node.Peer.Push(c.ctx, getInfos(c.newFile(smallSize))))
}

func TestDrainReturnsOnlyUnobtainableFiles(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		node, source := c.getNode(ids.SiteB, 1), c.getNode(ids.SiteA, 2)
		owed, present, singleCopy := append(c.newFiles(40), c.newFile(0), c.newFile(pack.ChunkSize)), c.newFile(smallSize), c.newFile(smallSize)
		absent := c.newFiles(2)
		c.uploadToOneSite(source, owed...)
		c.corruptCopy(c.getList(ids.SiteA, owed[0])[0], owed[0], 0)
		c.uploadToOneSite(node, present)
		c.putCopies(singleCopy, c.getList(ids.SiteB, singleCopy)[1])
		failed := node.Backlog.Drain(c.ctx, getInfos(slices.Concat(absent[:1], owed, owed, absent[1:], []testFile{present, singleCopy})...))
		require.ElementsMatch(t, getDrainFailures(true, absent...), failed)
		c.requireDurable(ids.SiteB, append(owed, singleCopy)...)
		requireNoReservations(c)

		c.isPeerGone.Store(true)
		require.Equal(t, getDrainFailures(false, absent[0]), node.Backlog.Drain(c.ctx, getInfos(absent[0], owed[0])))
	})
}

func TestListGroupPagesThroughTheUnion(t *testing.T) {
	runAtBothSizes(t, func(t *testing.T, c *testCluster) {
		const group = ids.FileGroupCount - 1
		var files []testFile
		for len(files) < 7 {
			if file := c.newFile(8); file.Key.GetGroup() == group {
				list := c.getList(ids.SiteA, file)
				c.putCopies(file, list[len(files)%len(list)], list[(len(files)+1)%len(list)])
				files = append(files, file)
			}
		}
		slices.SortFunc(files, func(left, right testFile) int { return bytes.Compare(left.Key[:], right.Key[:]) })
		node := c.getNode(ids.SiteA, 1)
		var after *ids.FileKey
		for expected := range slices.Chunk(getInfos(files...), 3) {
			page, err := node.Quorum.ListGroup(c.ctx, group, after, 3)
			require.NoError(t, err)
			require.Equal(t, expected, page)
			after = &page[len(page)-1].Key
		}
		for _, after := range []ids.FileKey{*after, ids.FileKey(bytes.Repeat([]byte{math.MaxUint8}, ids.FileKeyLength))} {
			page, err := node.Quorum.ListGroup(c.ctx, group, &after, 3)
			require.NoError(t, err)
			require.Empty(t, page)
		}
	})
}

// TestStoppingPartnerIsBypassed holds a partner in the first moment of Close, when its tasks are
// cancelled and its transport still delivers replies.
func TestStoppingPartnerIsBypassed(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 6)
	c.waitForAuthority()
	node, partner, stored := c.getNode(ids.SiteA, 1), c.getNode(ids.SiteB, 1), c.newFile(smallSize)
	for slices.Contains(c.getList(ids.SiteB, stored), partner.self) {
		stored = c.newFile(smallSize)
	}
	c.uploadToOneSite(c.getNode(ids.SiteB, 2), stored)
	absent := c.newFile(smallSize)
	for slices.Contains(c.getList(ids.SiteB, absent), partner.self) {
		absent = c.newFile(smallSize)
	}
	partner.cancel()
	defer func() { require.NoError(t, partner.tasks.Acquire(c.ctx, maxTaskCount)) }()

	sizes, err := node.Resolver.Resolve(c.ctx, []ids.FileKey{absent.Key, stored.Key})
	require.NoError(t, err)
	require.Equal(t, []int64{UnknownSize, smallSize}, sizes)
}

func TestEnsureWaitsForARunningWrite(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t, 3)
	gate, file := c.getNode(ids.SiteB, 1), c.newFile(smallSize)
	c.isPeerGone.Store(true)
	setStalled := func(isStalled bool) {
		for _, node := range c.siteNodes[ids.SiteB][1:] {
			c.network.SetStalled(node, isStalled)
		}
	}
	setStalled(true)
	gate.Quorum.startSiteWrite(transport.ChannelBulk, file.Key, pack.OriginUpload, file.data, func(error) {})
	results := startEnsure(gate, true, file)
	running := gate.Quorum.writes[getSlotIndex(file.Key)].Load()
	running.mutex.Lock()
	require.Len(t, running.waiters, 1)
	running.mutex.Unlock()
	setStalled(false)
	require.NoError(t, <-results)
	c.requireDurable(ids.SiteB, file)
}
