package virtual

import (
	"context"
	"errors"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

func failBundleReads(_ context.Context, operation, key string) error {
	if operation == "get" && key != sitearchive.IdentityKey {
		return errors.New("the store cannot read the object")
	}
	return nil
}

// Fault test 2. Each phase starts with an operation of the store. Its later steps are local, except for one call to the peer site.
func TestPowerLossInEachPhaseOfTheArchiveLosesNoFile(t *testing.T) {
	delays := []time.Duration{0, 200 * time.Microsecond, time.Millisecond, 15 * time.Millisecond, 31 * time.Millisecond, 33 * time.Millisecond}
	for name, phase := range map[string]struct {
		operation string
		// startPhase takes an evicted envelope. It is nil if the end of the envelope starts the phase.
		startPhase func(f evictionFixture, envelopeID string, document history.File) scenario.AttemptFunc
	}{
		"archiving": {"put", nil},
		"eviction":  {"get", nil},
		"promotion": {"get", func(f evictionFixture, _ string, document history.File) scenario.AttemptFunc {
			return f.newReference(document)
		}},
		"erasure": {"erase", func(f evictionFixture, id string, _ history.File) scenario.AttemptFunc { return f.NewPurge(id) }},
	} {
		t.Run(name, func(t *testing.T) {
			runEvictionTest(t, func(t *testing.T, f evictionFixture) {
				for index, delay := range delays {
					document := history.NewFile(scenario.SmallFileSize)
					started := f.watchStore("a", phase.operation)
					id := f.finishEnvelope(document)
					var request sync.WaitGroup
					var attempt scenario.AttemptFunc
					if phase.startPhase != nil {
						f.waitForHotFileCount(0)
						started, attempt = f.watchStore("a", phase.operation), phase.startPhase(f, id, document)
						request.Go(func() { f.SendOnce("a", attempt) })
					}
					<-started
					time.Sleep(delay)
					f.InjectFaults([][]string{{"power-off a", "start a"}, {"power-off a", "power-off b", "start a", "start b"}}[index%2]...)
					request.Wait()
					f.WaitForRecovery()
					if attempt != nil {
						if operation := f.WaitForSuccess("a", attempt); operation.Kind == history.Create {
							f.voidEnvelope(operation.EnvelopeID)
							f.WaitForSuccess("a", f.NewPurge(operation.EnvelopeID))
						}
					}
					f.waitForHotFileCount(0)
				}
				if phase.operation == "erase" {
					f.waitForBundleCount(0)
				}
			})
		})
	}
}

func (f evictionFixture) waitForBundleCount(count int) {
	f.t.Helper()
	for _, site := range history.Sites {
		f.WaitUntil("site "+site+" has the expected number of bundles", func() error {
			if len(f.listBundles(f.Virtual.GetArchiveStore(site))) != count {
				return errors.New("it has another number")
			}
			return nil
		})
	}
}

// Fault tests 2 and 4.
func TestLateWriteOfADeposedLeaderChangesNothing(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		released := make(chan struct{})
		var blockedCount atomic.Int64
		f.setStoreFault(func(_ context.Context, operation, _ string) error {
			if operation == "put" {
				blockedCount.Add(1)
				<-released
			}
			return nil
		}, "a")
		f.finishEnvelopes(24)
		time.Sleep(3 * time.Second)
		require.Positive(t, blockedCount.Load())
		f.setStoreFault(nil, "a")
		for _, nodes := range [][3]string{{"a1", "a2", "a3"}, {"a2", "a1", "a3"}, {"a3", "a1", "a2"}} {
			f.InjectFaults("cut "+nodes[0]+" "+nodes[1], "cut "+nodes[0]+" "+nodes[2])
			time.Sleep(2 * time.Second)
			f.InjectFaults("heal")
			f.WaitForRecovery()
		}
		for _, id := range f.envelopeIDs[:12] {
			f.WaitForSuccess("b", f.NewPurge(id))
		}
		close(released)
		f.waitForHotFileCount(0)
		f.auditArchive("a", true)
		f.waitForBundleCount(12)
	})
}

// Fault test 3, for a store that fails as a whole.
func TestFailedArchiveDelaysNoStepAndReportsNoLoss(t *testing.T) {
	withFault := func(fault objectstoretest.Fault) func(*objectstoretest.Memory, map[string][]byte) {
		return func(store *objectstoretest.Memory, _ map[string][]byte) { store.SetFault(fault) }
	}
	for name, failStore := range map[string]func(store *objectstoretest.Memory, peerObjects map[string][]byte){
		"down":    withFault(failStoreOperation),
		"hung":    withFault(blockStoreOperation),
		"slow":    withFault(func(ctx context.Context, _, _ string) error { return clock.Sleep(ctx, 5*time.Second) }),
		"emptied": func(store *objectstoretest.Memory, _ map[string][]byte) { store.ReplaceObjects(nil) },
		"foreign": func(store *objectstoretest.Memory, peerObjects map[string][]byte) { store.ReplaceObjects(peerObjects) },
	} {
		t.Run(name, func(t *testing.T) {
			runEvictionTest(t, func(t *testing.T, f evictionFixture) {
				f.finishEnvelopes(4)
				f.waitForHotFileCount(0)
				f.finishEnvelopes(4)
				f.waitUntilArchived("a", "b")
				storeA, storeB := f.Virtual.GetArchiveStore("a"), f.Virtual.GetArchiveStore("b")
				objectsA, objectsB := storeA.CopyObjects(), storeB.CopyObjects()

				failStore(storeA, objectsB)
				f.requireStatusCode(http.StatusOK, "a", f.NewDownload(f.files[0]))
				time.Sleep(settlingDuration)
				require.Equal(t, 8, f.countHotFiles("a"), "site a has evicted without its archive, or promoted for a download")
				f.requireStatusCode(http.StatusOK, "a", f.NewRead(f.envelopeIDs[1]))

				failStore(storeB, objectsA)
				stopRequests := f.RunInBackground(func(ctx context.Context) {
					var requests sync.WaitGroup
					for index := 0; history.Sleep(ctx, 50*time.Millisecond); index++ {
						requests.Go(func() { f.SendOnce(history.Sites[index%2], f.NewDownload(f.files[4+index/2%4])) })
					}
					requests.Wait()
				})
				if name != "foreign" { // The other site's bundles have the same names and bytes.
					endFault := f.RecordFault(history.Damage, "a")
					f.RequireRefusals("a", f.NewDownload(f.files[0]), f.NewRead(f.envelopeIDs[0]), f.newReference(f.files[1]))
					defer endFault()
				}
				f.requireFastSigning()
				stopRequests()
				f.requireNoLostFile()

				f.setStoreFault(nil, "a", "b")
				storeA.ReplaceObjects(objectsA)
				storeB.ReplaceObjects(objectsB)
				f.waitForHotFileCount(2)
			}, func(options *testcluster.Options) { options.FileGracePeriod = 8 * time.Second })
		})
	}
}

// Fault test 3.
func TestFullArchiveKeepsFilesHot(t *testing.T) {
	runEvictionTest(t, func(_ *testing.T, f evictionFixture) {
		f.finishEnvelopes(4)
		f.waitForHotFileCount(0)
		f.setStoreFault(func(_ context.Context, operation, _ string) error {
			if operation == "put" {
				return errors.New("the store is full")
			}
			return nil
		}, "a")
		f.finishEnvelopes(4)
		f.requireConstantHotTier(8, 8)
		f.requireStatusCode(http.StatusOK, "a", f.NewDownload(f.files[0]))
		f.setStoreFault(nil, "a")
		f.waitForHotFileCount(0)
	})
}

// Fault test 3, for single bundles.
func TestDamagedBundlesAreNeitherServedNorReliedOn(t *testing.T) {
	for name, damageBundle := range map[string]func(content, otherContent []byte) []byte{
		"missing after a restore": func(_, _ []byte) []byte { return nil },
		"truncated":               func(content, _ []byte) []byte { return content[:len(content)-100] },
		"swapped":                 func(_, otherContent []byte) []byte { return otherContent },
		"bit flipped": func(content, _ []byte) []byte {
			return slices.Concat(content[:len(content)/2], []byte{content[len(content)/2] ^ 1}, content[len(content)/2+1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runEvictionTest(t, func(t *testing.T, f evictionFixture) {
				damageBundles := func(site string) {
					store := f.Virtual.GetArchiveStore(site)
					keys, intact := f.listBundles(store), store.CopyObjects()
					damaged := maps.Clone(intact)
					for index, key := range keys {
						if damaged[key] = damageBundle(intact[key], intact[keys[(index+1)%len(keys)]]); damaged[key] == nil {
							delete(damaged, key)
						}
					}
					store.ReplaceObjects(damaged)
				}
				// An eviction without a verification would lose these files at both sites.
				f.finishEnvelopes(6)
				f.waitUntilArchived("a", "b")
				damageBundles("a")
				damageBundles("b")
				require.Equal(t, len(f.files), f.countHotFiles("a"))
				f.waitForHotFileCount(0)

				damageBundles("a")
				f.requireStatusCode(http.StatusOK, "a", f.NewDownload(f.files[0]))
				f.requireStatusCode(http.StatusOK, "a", f.NewRead(f.envelopeIDs[1]))
				f.requireStatusCode(http.StatusCreated, "a", f.newReference(f.files[4]))
				f.auditArchive("a", true)
				f.waitUntilArchived("a")
				f.waitForHotFileCount(1)
			}, func(options *testcluster.Options) { options.FileGracePeriod = 8 * time.Second })
		})
	}
}

// Fault test 4. Each request arrives at another moment around the eviction of its file, whose deletes reach one node late.
func TestReferencesBulkSendsAndPurgesRaceEviction(t *testing.T) {
	const envelopeCount, interval = 90, 80 * time.Millisecond
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		f.finishEnvelopes(envelopeCount)
		f.InjectFaults("delay a1 a2 150ms", "delay a3 a2 150ms", "delay b1 b3 150ms", "delay b2 b3 150ms")
		time.Sleep(time.Second)
		var requests sync.WaitGroup
		references := make([]*history.Operation, envelopeCount)
		for index, id := range f.envelopeIDs {
			site, document := history.Sites[index%2], f.files[2*index]
			sendUntilFinal := func(attempt scenario.AttemptFunc) (operation *history.Operation) {
				for operation = f.SendOnce(site, attempt); operation.IsRetryable(); operation = f.SendOnce(site, attempt) {
					time.Sleep(interval)
				}
				return operation
			}
			time.Sleep(interval)
			requests.Go(func() {
				switch index % 3 {
				case 0:
					requests.Go(func() { sendUntilFinal(f.NewPurge(id)) })
					sendUntilFinal(f.newReference(document))
					return
				case 1:
					references[index] = sendUntilFinal(f.newReference(document))
				default:
					references[index] = sendUntilFinal(f.newBulkSend(document))
				}
				sendUntilFinal(f.NewPurge(id))
			})
		}
		requests.Wait()
		f.InjectFaults("heal")
		var maxLatency time.Duration
		for _, operation := range f.ListOperations(0, func(operation *history.Operation) bool { return operation.Kind == history.Create }) {
			maxLatency = max(maxLatency, operation.End-operation.Start)
		}
		t.Log("slowest create:", maxLatency)
		time.Sleep(settlingDuration)
		f.waitForBundleCount(0)
		for _, operation := range references {
			require.True(t, operation == nil || operation.IsSuccess(), "%s", operation)
		}
	}, func(options *testcluster.Options) { options.NodesPerSite = 4 })
}

// Fault test 9. In a site of seven nodes, three dead ones leave some shards without a leader.
func TestFloodOfDownloadsWithoutALeaderGetsNoWrong404(t *testing.T) {
	runEvictionTest(t, func(t *testing.T, f evictionFixture) {
		f.finishEnvelopes(24)
		f.waitForHotFileCount(0)
		var openIDs []string
		// Ids are random, and at least one must belong to a shard that loses its leader.
		for range 192 {
			openIDs = append(openIDs, f.CreateEnvelope("a"))
		}
		f.InjectFaults("kill a1", "kill a2", "kill a3")
		time.Sleep(2 * time.Second)
		var mutex sync.Mutex
		var requests sync.WaitGroup
		var availableIDs []string
		for _, id := range openIDs {
			requests.Go(func() {
				isAvailable := f.SendOnce("a4", f.NewRead(id)).IsSuccess()
				mutex.Lock()
				defer mutex.Unlock()
				if isAvailable {
					availableIDs = append(availableIDs, id)
				}
			})
		}
		requests.Wait()
		require.NotEmpty(t, availableIDs)
		require.Less(t, len(availableIDs), len(openIDs), "every shard has a leader")

		startTime := f.Recorder.GetTime()
		stopFlood := f.RunInBackground(func(ctx context.Context) {
			for index := 0; history.Sleep(ctx, 4*time.Millisecond); index++ {
				requests.Go(func() { f.SendOnce("a4", f.NewDownload(f.files[index%len(f.files)])) })
				requests.Go(func() { f.SendOnce("a4", f.NewDownload(history.NewFile(64))) })
			}
		})
		time.Sleep(2 * time.Second)
		for _, id := range availableIDs[:min(len(availableIDs), 24)] {
			operation := f.SendOnce("a4", f.NewAction(id, client.StepSign))
			require.True(t, operation.IsSuccess(), "%s", operation)
			require.Less(t, operation.End-operation.Start, 200*time.Millisecond, "%s", operation)
		}
		stopFlood()
		requests.Wait()
		statusCounts := map[int]int{}
		for _, operation := range f.ListOperations(startTime, func(operation *history.Operation) bool { return operation.Kind == history.Download }) {
			statusCounts[operation.Status]++
		}
		t.Log(statusCounts)
		require.Zero(t, statusCounts[http.StatusNotFound], "a shard that may list the file has not answered")
		require.Positive(t, statusCounts[http.StatusOK])
		f.requireNoLostFile()
		f.InjectFaults("start a")
	}, func(options *testcluster.Options) {
		options.NodesPerSite, options.ShardCount, options.ReplaceAfter = 7, 7, time.Hour
	})
}
