package bench

import (
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/timing"
)

// An operation's latency has one column per stage, one for the server's other time, and one for the time outside the server.
const (
	columnUnattributed = int(timing.StageCount) + iota
	columnClient
	columnCount
)

// latencyBucketRatio is the ratio of the upper to the lower bound of a LatencyBucket.
const latencyBucketRatio = 1.05

func getColumnName(column int) string {
	switch column {
	case columnUnattributed:
		return timing.UnattributedName
	case columnClient:
		return "client"
	default:
		return timing.Stage(column).String()
	}
}

// stageCapture is the context of one operation. It sums the Server-Timing headers of its responses.
type stageCapture struct {
	context.Context
	breakdown timing.Breakdown
}

type stageCaptureKey struct{}

func (c *stageCapture) Value(key any) any {
	if _, ok := key.(stageCaptureKey); ok {
		return c
	}
	return c.Context.Value(key)
}

// captureStages returns a context for the requests of one operation, which may be part of the operation of ctx.
func captureStages(ctx context.Context) (context.Context, *timing.Breakdown) {
	capture, ok := ctx.(*stageCapture)
	if !ok {
		capture = &stageCapture{Context: ctx}
	}
	return capture, &capture.breakdown
}

func addResponseStages(ctx context.Context, header http.Header) {
	if capture, ok := ctx.Value(stageCaptureKey{}).(*stageCapture); ok {
		sum, added := &capture.breakdown, timing.ParseHeader(header.Get(timing.HeaderName))
		sum.Total += added.Total
		for stage, duration := range added.Durations {
			if duration > sum.Durations[stage] {
				sum.Nodes[stage] = added.Nodes[stage]
			}
			sum.Durations[stage] += duration
		}
	}
}

// StageStatistics describes the successful operations of one class that had a Server-Timing header.
type StageStatistics struct {
	Columns [columnCount]*Histogram `json:"columns"`
	// Buckets groups the operations by the logarithm of their latency, so that the slowest can be found after a merge.
	Buckets map[int]*LatencyBucket `json:"buckets"`
}

// LatencyBucket sums operations of about equal latency.
type LatencyBucket struct {
	Count  float64              `json:"count"`
	SumsMS [columnCount]float64 `json:"sums_ms"`
	// NodeCounts counts the operations by the node of their longest stage.
	NodeCounts map[ids.NodeID]float64 `json:"nodes,omitempty"`
}

// StageRow is one statistic of every column for one class.
type StageRow struct {
	Class string `json:"class"`
	// Statistic is p50 or p99 of each column alone, or the mean of all operations or of the slowest 1%. Means add up to the latency.
	Statistic string             `json:"statistic"`
	ValuesMS  map[string]float64 `json:"ms"`
	// TopNode is the most frequent node of the longest stage, and TopNodeShare the fraction of the operations that name it.
	TopNode      ids.NodeID `json:"top_node,omitzero"`
	TopNodeShare float64    `json:"top_node_share,omitzero"`
}

func getStageStatistics(byClass map[string]*StageStatistics, class string) *StageStatistics {
	if byClass[class] == nil {
		byClass[class] = &StageStatistics{Buckets: map[int]*LatencyBucket{}}
		for column := range columnCount {
			byClass[class].Columns[column] = newHistogram(coarseDigits)
		}
	}
	return byClass[class]
}

func (s *StageStatistics) isIncomplete() bool {
	return s == nil || s.Buckets == nil || slices.Contains(s.Columns[:], nil) || slices.Contains(slices.Collect(maps.Values(s.Buckets)), nil)
}

func (s *StageStatistics) getBucket(index int) *LatencyBucket {
	if s.Buckets[index] == nil {
		s.Buckets[index] = &LatencyBucket{}
	}
	return s.Buckets[index]
}

func (s *StageStatistics) addOperation(latency time.Duration, stages *timing.Breakdown) {
	durations := [columnCount]time.Duration{columnUnattributed: stages.GetUnattributed(), columnClient: max(latency-stages.Total, 0)}
	copy(durations[:], stages.Durations[:])
	bucket := s.getBucket(int(math.Log(float64(max(latency, 1))) / math.Log(latencyBucketRatio)))
	bucket.Count++
	bucket.countNode(stages.Nodes[stages.FindLongestStage()], 1)
	for column, duration := range durations {
		s.Columns[column].recordDuration(duration)
		bucket.SumsMS[column] += 1000 * duration.Seconds()
	}
}

func (b *LatencyBucket) countNode(node ids.NodeID, count float64) {
	if node == 0 {
		return
	}
	if b.NodeCounts == nil {
		b.NodeCounts = map[ids.NodeID]float64{}
	}
	b.NodeCounts[node] += count
}

func (b *LatencyBucket) addBucket(other *LatencyBucket, weight float64) {
	b.Count += weight * other.Count
	for column, sum := range other.SumsMS {
		b.SumsMS[column] += weight * sum
	}
	for node, count := range other.NodeCounts {
		b.countNode(node, weight*count)
	}
}

func (s *StageStatistics) mergeStages(other *StageStatistics) {
	for column, histogram := range other.Columns {
		s.Columns[column].mergeHistogram(histogram)
	}
	for index, bucket := range other.Buckets {
		s.getBucket(index).addBucket(bucket, 1)
	}
}

// sumSlowest returns the sum of the given fraction of the operations, starting with the slowest.
func (s *StageStatistics) sumSlowest(fraction float64) (sum LatencyBucket) {
	var expectedCount float64
	for _, bucket := range s.Buckets {
		expectedCount += fraction * bucket.Count
	}
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(s.Buckets))) {
		if bucket := s.Buckets[index]; sum.Count < expectedCount && bucket.Count > 0 {
			sum.addBucket(bucket, min((expectedCount-sum.Count)/bucket.Count, 1))
		}
	}
	return sum
}

func newStageRow(class, statistic string, getValueMS func(column int) float64) StageRow {
	row := StageRow{Class: class, Statistic: statistic, ValuesMS: map[string]float64{}}
	for column := range columnCount {
		row.ValuesMS[getColumnName(column)] = getValueMS(column)
	}
	return row
}

func (s *StageStatistics) computeMeanRow(class, statistic string, slowestFraction float64) StageRow {
	sum := s.sumSlowest(slowestFraction)
	row := newStageRow(class, statistic, func(column int) float64 { return sum.SumsMS[column] / sum.Count })
	for _, node := range slices.Sorted(maps.Keys(sum.NodeCounts)) {
		if share := sum.NodeCounts[node] / sum.Count; share > row.TopNodeShare {
			row.TopNode, row.TopNodeShare = node, share
		}
	}
	return row
}

// computeStageRows returns the rows of each class, and of creates and signatures together.
func computeStageRows(byClass map[string]*StageStatistics) (rows []StageRow) {
	extended := maps.Clone(byClass)
	if byClass[classCreate] != nil && byClass[classSign] != nil {
		getStageStatistics(extended, totalWithFile).mergeStages(byClass[classCreate])
		getStageStatistics(extended, totalWithFile).mergeStages(byClass[classSign])
	}
	for _, class := range append(slices.Clone(classOrder), totalWithFile) {
		if s := extended[class]; s != nil {
			rows = append(rows,
				newStageRow(class, "p50", func(column int) float64 { return s.Columns[column].GetPercentileMS(50) }),
				newStageRow(class, "p99", func(column int) float64 { return s.Columns[column].GetPercentileMS(99) }),
				s.computeMeanRow(class, "mean", 1), s.computeMeanRow(class, "slowest_1%", 0.01))
		}
	}
	return rows
}
