package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedPayloadsFitEveryLengthOfTheirClass(t *testing.T) {
	lengths := []int{0, 1, minPooledSize - 1, minPooledSize}
	for class := 16; class <= maxSizeClass; class++ {
		lengths = append(lengths, 1<<class, 1<<class+payloadHeaderRoom, 1<<class+payloadHeaderRoom+1)
	}
	for _, releasedLength := range lengths {
		for _, length := range lengths {
			for _, channel := range []Channel{ChannelRaft, ChannelBulk} {
				(&Request{Payload: allocatePayload(channel, releasedLength)}).ReleasePayload()
				require.Len(t, allocatePayload(ChannelBulk, length), length)
			}
		}
	}
}
