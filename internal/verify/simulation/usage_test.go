package simulation

import (
	"encoding/binary"

	"serafin.example/store/internal/base/ids"
)

// checkUsage compares the usage rows with the chains.
func (v *view) checkUsage() {
	expected := map[byte]int64{}
	for _, stored := range v.envelopes {
		if stored.isPurged || len(stored.steps) == 0 {
			continue
		}
		expected[prefixEnvelopeCount]++
		isCounted := map[ids.FileInfo]bool{}
		for _, file := range stored.steps.listFiles() {
			if !isCounted[file] {
				isCounted[file] = true
				expected[prefixFileRank] += file.Size
			}
		}
	}
	for _, prefix := range []byte{prefixEnvelopeCount, prefixFileRank} {
		var sum int64
		for _, stored := range v.storage.getPrefix(prefix) {
			value, _ := binary.Varint(stored.value)
			sum += value
		}
		if sum != expected[prefix] {
			v.failCheck("exact totals", "the rows with prefix %q of site %s add up to %d; expected %d", prefix, v.site.id, sum, expected[prefix])
		}
	}
}
