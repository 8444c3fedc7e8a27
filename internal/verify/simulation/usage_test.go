package simulation

import (
	"encoding/binary"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

// checkUsage compares the usage rows with the chains.
func (v *view) checkUsage() {
	const stepOverheadBytes = 256
	expected, uncountedBytes := map[byte]int64{}, int64(0)
	for _, stored := range v.envelopes {
		if stored.isPurged || len(stored.steps) == 0 {
			continue
		}
		expected[prefixEnvelopeCount]++
		for _, step := range stored.steps {
			uncountedBytes += int64(step.Step.Request.SizeVT()) + stepOverheadBytes
		}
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
			value, length := binary.Varint(stored.value)
			recordBytes, _ := binary.Varint(stored.value[length:])
			sum, uncountedBytes = sum+value, uncountedBytes-recordBytes
		}
		if sum != expected[prefix] {
			v.failCheck("exact totals", "the rows with prefix %q of site %s add up to %d; expected %d", prefix, v.site.id, sum, expected[prefix])
		}
	}
	if uncountedBytes != 0 && clusterversion.Version(v.header.ClusterVersion) >= clusterversion.CorrectedRules {
		v.failCheck("exact totals", "the record bytes of site %s lack %d bytes of its chains", v.site.id, uncountedBytes)
	}
}
