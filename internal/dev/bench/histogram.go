package bench

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	// preciseDigits gives 0.1% resolution in about 200 KB; coarseDigits gives 1% in about 25 KB.
	preciseDigits = 3
	coarseDigits  = 2
	// maxRecordedDuration is the highest value of a histogram. Longer durations count as it.
	maxRecordedDuration = time.Hour
)

// Histogram is a mergeable HDR histogram of durations in microseconds.
type Histogram struct {
	values *hdrhistogram.Histogram
	// maxMicroseconds is exact, unlike the upper edge of the highest bucket.
	maxMicroseconds int64
}

func newHistogram(significantDigits int) *Histogram {
	return &Histogram{values: hdrhistogram.New(1, maxRecordedDuration.Microseconds(), significantDigits)}
}

func (h *Histogram) recordDuration(duration time.Duration) {
	microseconds := min(max(duration, 0), maxRecordedDuration).Microseconds()
	h.maxMicroseconds = max(h.maxMicroseconds, microseconds)
	_ = h.values.RecordValue(microseconds) // The value is in range.
}

func (h *Histogram) mergeHistogram(other *Histogram) {
	h.values.Merge(other.values)
	h.maxMicroseconds = max(h.maxMicroseconds, other.maxMicroseconds)
}

// GetPercentileMS returns a percentile, from 0 to 100, in milliseconds.
func (h *Histogram) GetPercentileMS(percentile float64) float64 {
	return float64(min(h.values.ValueAtPercentile(percentile), h.maxMicroseconds)) / 1000
}

type histogramJSON struct {
	P50MS  float64 `json:"p50_ms"`
	P99MS  float64 `json:"p99_ms"`
	P999MS float64 `json:"p99_9_ms"`
	MaxMS  float64 `json:"max_ms"`
	// HDR is the compressed V2 encoding in base64.
	HDR string `json:"hdr"`
}

// MarshalJSON writes the usual percentiles and the whole histogram.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, err := h.values.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(histogramJSON{
		P50MS: h.GetPercentileMS(50), P99MS: h.GetPercentileMS(99), P999MS: h.GetPercentileMS(99.9),
		MaxMS: h.GetPercentileMS(100), HDR: string(encoded),
	})
}

// UnmarshalJSON restores a histogram that MarshalJSON wrote.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var decoded histogramJSON
	if err := json.Unmarshal(data, &decoded); err != nil {
		return err
	}
	values, err := hdrhistogram.Decode([]byte(decoded.HDR))
	if err != nil {
		return fmt.Errorf("decode HDR histogram: %w", err)
	}
	h.values, h.maxMicroseconds = values, int64(decoded.MaxMS*1000+0.5)
	return nil
}
