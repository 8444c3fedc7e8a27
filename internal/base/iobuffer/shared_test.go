package iobuffer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFreedBuffersFitEveryLengthOfTheirClass(t *testing.T) {
	lengths := []int{0, 1}
	for class := minSizeClass - 1; class <= maxSizeClass; class++ {
		lengths = append(lengths, 1<<class, 1<<class+headerRoom, 1<<class+headerRoom+1)
	}
	for _, freedLength := range lengths {
		for _, length := range lengths {
			Free(Allocate(freedLength))
			Free(make([]byte, freedLength))
			require.Len(t, Allocate(length), length)
		}
	}
}

func TestSequenceReturnsItsBytesAndReferences(t *testing.T) {
	var sequence Sequence
	source := CopyShared([]byte("0123456789"))
	for _, bounds := range [][2]int{{0, 3}, {3, 3}, {3, 5}, {5, 10}} {
		sequence.AppendPart(source.GetRange(bounds[0], bounds[1]))
	}
	for _, expected := range []string{"", "01", "2345", "678"} {
		prefix := sequence.TakePrefix(len(expected))
		require.Equal(t, expected, string(prefix.Data))
		prefix.Release()
	}
	require.Equal(t, 1, sequence.Size)
	sequence.Release()
	require.EqualValues(t, 1, source.owner.referenceCount.Load())
}
