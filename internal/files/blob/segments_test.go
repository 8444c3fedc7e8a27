package blob

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/iobuffer"
)

func newPause() io.Reader { return pausedReader{func() { time.Sleep(time.Second) }} }

func TestSegmentsFollowTheSpeedOfTheBody(t *testing.T) {
	// All lengths are in KiB. expectedEarly is the length that is written during the pause.
	for name, test := range map[string]struct {
		size, pauseOffset, expectedEarly int
		expectedSegments                 []int
	}{
		"short":                  {size: 100, pauseOffset: -1, expectedSegments: []int{100}},
		"fast":                   {size: 400, pauseOffset: -1, expectedSegments: []int{400}},
		"fast, at the limit":     {size: 512, pauseOffset: -1, expectedEarly: 512, expectedSegments: []int{512, 0}},
		"fast and long":          {size: 1300, pauseOffset: -1, expectedEarly: 1280, expectedSegments: []int{512, 128, 128, 128, 128, 256, 20}},
		"slow start":             {size: 400, pauseOffset: 100, expectedSegments: []int{128, 128, 128, 16}},
		"pause in the extension": {size: 1030, pauseOffset: 300, expectedEarly: 256, expectedSegments: []int{256, 128, 128, 128, 128, 128, 128, 6}},
		"pause before the end":   {size: 400, pauseOffset: 400, expectedEarly: 384, expectedSegments: []int{384, 16}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				data := make([]byte, test.size<<10)
				_, _ = rand.Read(data)
				body := io.Reader(bytes.NewReader(data))
				if test.pauseOffset >= 0 {
					body = io.MultiReader(io.LimitReader(body, int64(test.pauseOffset)<<10), newPause(), body)
				}
				var written []byte
				var lengths []int
				earlyLength, startTime := 0, time.Now()
				last, err := new(environment).writeLeadingSegments(t.Context(), body, func(segment iobuffer.Shared) error {
					if written, lengths = append(written, segment.Data...), append(lengths, len(segment.Data)>>10); time.Since(startTime) <= extensionTimeout {
						earlyLength = len(written) >> 10
					}
					return nil
				})
				require.NoError(t, err)
				defer last.Release()
				require.Equal(t, test.expectedSegments, append(lengths, len(last.Data)>>10))
				require.Equal(t, test.expectedEarly, earlyLength)
				require.Equal(t, data, append(written, last.Data...))
			})
		})
	}
}

func TestErrorsDuringTheExtensionOfASegmentAreReturned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeBody := func(tail io.Reader) error {
			body := io.MultiReader(bytes.NewReader(make([]byte, 200<<10)), tail)
			_, err := new(environment).writeLeadingSegments(t.Context(), body, func(iobuffer.Shared) error { return io.ErrClosedPipe })
			return err
		}
		require.ErrorIs(t, writeBody(newPause()), io.ErrClosedPipe)
		require.ErrorIs(t, writeBody(iotest.ErrReader(io.ErrUnexpectedEOF)), io.ErrUnexpectedEOF)
	})
}
