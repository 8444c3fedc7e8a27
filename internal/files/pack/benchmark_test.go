package pack

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// The load benchmarks run six stores on one disk for a fixed time. Use -benchtime 1x.
const (
	benchmarkStoreCount = 6
	benchmarkDuration   = 3 * time.Second
)

func newBenchmarkKey(number int) ids.FileKey {
	return ids.NewFileKey(ids.Tenant{}, sha256.Sum256(binary.LittleEndian.AppendUint64(nil, uint64(number))))
}

func openBenchmarkStore(b *testing.B, directory string) *Store {
	s, err := Open(Options{Directory: directory})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, s.Close()) })
	return s
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runOpenLoop puts files at Poisson arrival times and returns their latencies from those times.
func runOpenLoop(b *testing.B, s *Store, filesPerSecond float64) (latencies []time.Duration) {
	data := newTestFile(0, 4096).data
	var puts sync.WaitGroup
	arrival := time.Now()
	for number, end := 0, arrival.Add(benchmarkDuration); arrival.Before(end); number++ {
		arrival = arrival.Add(time.Duration(rand.ExpFloat64() / filesPerSecond * float64(time.Second)))
		time.Sleep(time.Until(arrival))
		puts.Add(1)
		startTime := arrival
		s.Put(newBenchmarkKey(number), data[:2048+number%2048], baseTime, OriginUpload, func(_ bool, err error) {
			defer puts.Done()
			if assert.NoError(b, err) {
				latencies = append(latencies, time.Since(startTime))
			}
		})
	}
	puts.Wait()
	return latencies
}

// putFiles puts files of size bytes, windowSize at a time, while shouldContinue returns true.
func putFiles(b *testing.B, s *Store, size, windowSize int, shouldContinue func(fileCount int) bool) (fileCount int) {
	data := newTestFile(0, size).data
	window := make(chan struct{}, windowSize)
	for ; shouldContinue(fileCount); fileCount++ {
		window <- struct{}{}
		s.Put(newBenchmarkKey(fileCount), data, baseTime, OriginUpload, func(_ bool, err error) {
			assert.NoError(b, err)
			<-window
		})
	}
	for range windowSize {
		window <- struct{}{}
	}
	return fileCount
}

func measureSmallPuts(b *testing.B, filesPerSecond float64, streamCount int) {
	var workers sync.WaitGroup
	var latencies [benchmarkStoreCount][]time.Duration
	var streamedBytes atomic.Int64
	var stores []*Store
	for range benchmarkStoreCount {
		stores = append(stores, openBenchmarkStore(b, b.TempDir()))
	}
	cpuTime, end := getProcessCPUTime(b), time.Now().Add(benchmarkDuration)
	for index, s := range stores {
		workers.Go(func() { latencies[index] = runOpenLoop(b, s, filesPerSecond) })
	}
	for _, s := range stores[:streamCount] {
		workers.Go(func() {
			writer, chunk := s.NewWriter(newBenchmarkKey(-1)), newTestFile(0, ChunkSize).data
			for time.Now().Before(end) && assert.NoError(b, writer.Write(chunk)) {
				streamedBytes.Add(ChunkSize)
			}
			_, err := writer.Commit(baseTime, OriginUpload)
			assert.NoError(b, err)
		})
	}
	workers.Wait()
	all := slices.Concat(latencies[:]...)
	b.ReportMetric(float64((getProcessCPUTime(b)-cpuTime).Microseconds())/float64(len(all)), "cpu-µs/put")
	slices.Sort(all)
	b.ReportMetric(all[len(all)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(all[len(all)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(float64(streamedBytes.Load())/1e6/benchmarkDuration.Seconds(), "streamed-MB/s")
}

func BenchmarkSmallPuts(b *testing.B) {
	b.Run("1700 per second", func(b *testing.B) { measureSmallPuts(b, 1700, 0) })
	b.Run("20000 per second", func(b *testing.B) { measureSmallPuts(b, 20000, 0) })
	b.Run("beside streams", func(b *testing.B) { measureSmallPuts(b, 1700, 3) })
}

func BenchmarkPuts400KB(b *testing.B) {
	const size = 400_000
	var fileCount atomic.Int64
	var workers sync.WaitGroup
	start := time.Now()
	for range benchmarkStoreCount {
		s := openBenchmarkStore(b, b.TempDir())
		workers.Go(func() {
			fileCount.Add(int64(putFiles(b, s, size, 32, func(int) bool { return time.Since(start) < benchmarkDuration })))
		})
	}
	workers.Wait()
	b.ReportMetric(float64(fileCount.Load())*size/1e6/time.Since(start).Seconds(), "MB/s")
}

func BenchmarkReads(b *testing.B) {
	const fileCount, windowCount = 300_000, 20_000
	s := openBenchmarkStore(b, b.TempDir())
	putFiles(b, s, 3000, 1000, func(count int) bool { return count < fileCount })
	for name, firstNumber := range map[string]int{"recent": fileCount - windowCount, "checkpointed": 0, "absent": fileCount} {
		var keys []ids.FileKey
		for number := range windowCount {
			keys = append(keys, newBenchmarkKey(firstNumber+number))
		}
		pin := func(key ids.FileKey) (Info, error) { return s.Pin(key, 1) }
		for operation, read := range map[string]func(ids.FileKey) (Info, error){"Pin": pin, "Verify": s.Verify} {
			b.Run(operation+" "+name, func(b *testing.B) {
				b.ReportAllocs()
				for index := 0; b.Loop(); index++ {
					if _, err := read(keys[index%windowCount]); (err != nil) != (name == "absent") {
						b.Fatalf("unexpected result: %v", err)
					}
				}
			})
		}
	}
}

// BenchmarkCompaction compacts a full pack in which every second file is deleted, while one writer puts
// 4 KiB files. It reports the writer's latency before and during the compaction.
func BenchmarkCompaction(b *testing.B) {
	for _, size := range []int{4 << 10, 400 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s, err := openStore(Options{Directory: b.TempDir()}, defaultLimits)
			require.NoError(b, err)
			defer s.Close()
			s.SetEpochFloor(1)
			files := putTestFiles(b, s, int(defaultLimits.packBytes)/size, size)
			var deleted []ids.FileKey
			for index := 0; index < len(files); index += 2 {
				deleted = append(deleted, files[index])
			}
			_, err = s.DeleteFiles(deleted, DeleteCondition{Epoch: 1, UploadedBefore: afterAllUploads})
			require.NoError(b, err)
			seed := len(files)
			measurePuts := func(name string, work func()) {
				var isDone atomic.Bool
				var latencies []time.Duration
				go func() {
					work()
					isDone.Store(true)
				}()
				for ; !isDone.Load(); seed++ {
					file, startTime := newTestFile(seed, 4<<10), time.Now()
					_, err := storeFile(s, file, baseTime)
					require.NoError(b, err)
					latencies = append(latencies, time.Since(startTime))
					time.Sleep(time.Millisecond)
				}
				slices.Sort(latencies)
				b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), name+"-p50-µs")
				b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), name+"-p99-µs")
			}
			measurePuts("before", func() { time.Sleep(2 * time.Second) })
			startTime := time.Now()
			measurePuts("during", func() { assert.NoError(b, s.Compact(b.Context())) })
			b.ReportMetric(float64(defaultLimits.packBytes>>20)/time.Since(startTime).Seconds(), "pack-MiB/s")
		})
	}
}

// BenchmarkScrubAndCandidates reports the time per file of a scrub pass without its pauses, and of listing candidates.
func BenchmarkScrubAndCandidates(b *testing.B) {
	for _, size := range []int{4 << 10, 400 << 10} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			s, err := Open(Options{Directory: b.TempDir()})
			require.NoError(b, err)
			defer s.Close()
			files := putTestFiles(b, s, 500, size)
			scrub, _ := newTestScrubber(s)
			var scrubDuration, listDuration time.Duration
			for b.Loop() {
				startTime := time.Now()
				runScrubPass(b, scrub)
				scrubDuration += time.Since(startTime)
				startTime = time.Now()
				_, err := s.ListCandidates(afterAllUploads, len(files))
				require.NoError(b, err)
				listDuration += time.Since(startTime)
			}
			b.ReportMetric(scrubDuration.Seconds()*1e6/float64(b.N*len(files)), "scrub-µs/file")
			b.ReportMetric(listDuration.Seconds()*1e6/float64(b.N*len(files)), "list-µs/file")
		})
	}
}

func putTestFiles(b *testing.B, s *Store, fileCount, size int) (keys []ids.FileKey) {
	var pending sync.WaitGroup
	for seed := range fileCount {
		file := newTestFile(seed, size)
		keys = append(keys, file.key)
		pending.Add(1)
		s.Put(file.key, file.data, baseTime, OriginUpload, func(_ bool, err error) {
			assert.NoError(b, err)
			pending.Done()
		})
		if seed%256 == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
	return keys
}
