package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
)

func TestRepeatFindsItsKeyUnderAnyEpoch(t *testing.T) {
	p, epochs := newKeyedMachine(t, newSealKey("key")), []uint64{0, 7, 1 << 32}
	p.applyCommand(&Command{ClusterVersion: uint32(clusterversion.Recovery)})
	var keys []ids.EnvelopeKey
	for number, epoch := range epochs {
		create := newLifecycleAppend(number, 0)
		p.machine.header.IdEpoch = epoch
		p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{create, create}})
		keys = append(keys, ids.Issuer{}.IssueKey(ids.EnvelopeKey(create.EnvelopeKey), epoch))
	}
	require.EqualValues(t, len(epochs), p.machine.header.Protocol.LogPosition)
	requireVerdicts := func(expected writeVerdict) {
		for _, epoch := range append(epochs, 99) {
			p.machine.header.IdEpoch, p.machine.histories = epoch, newHistoryCache(p, 1<<20)
			for number, key := range keys {
				create := newLifecycleAppend(number, 0)
				decision := p.machine.decideWrite(ids.EnvelopeKey(create.EnvelopeKey), create.Request, 0)
				require.Equal(t, expected, decision.verdict)
				require.Equal(t, key, decision.history.key)
			}
		}
	}
	requireVerdicts(verdictRepeat)

	for number, key := range keys {
		for stepIndex := 1; stepIndex < lifecycleLength; stepIndex++ {
			p.applyCommand(&Command{TimeUnixMicro: 1, Appends: []*Append{{EnvelopeKey: key[:], Request: newLifecycleAppend(number, stepIndex).Request}}})
		}
		p.applyCommand(&Command{Appends: []*Append{{EnvelopeKey: key[:], IsPurge: true}}})
	}
	p.applyCommand(&Command{ConfirmedPosition: p.machine.header.Protocol.LogPosition})
	require.True(t, readHistory(p, keys[1]).isPurged)
	requireVerdicts(verdictPurged)
}

func TestSimultaneousCreatesGetOneReceipt(t *testing.T) {
	pair := newSitePair(t)
	var receipts [2]*Receipt
	var keys [2]ids.EnvelopeKey
	for site, group := range pair.groups {
		create := newLifecycleAppend(0, 0)
		key := ids.EnvelopeKey(create.EnvelopeKey).WithOrigin(group.site)
		create.EnvelopeKey = key[:]
		for _, replica := range group.replicas {
			replica.machine.header.IdEpoch = uint64(site + 1)
		}
		group.postEvent(func() {
			group.replicas[0].HandleCall(decodeCall(encodeWriteCall(create)), false, func(reply *Reply) {
				receipts[site] = reply.Results[0].Receipt
				keys[site] = receipts[site].GetEnvelopeKey(key)
			})
		})
	}
	pair.runEvents()
	require.EqualValues(t, 1, pair.groups[ids.SiteB].replicas[0].machine.header.Protocol.LogPosition, "site b has appended its own create")
	require.Equal(t, keys[0], keys[1])
	require.Equal(t, ids.SiteA, keys[1].GetOrigin())
	require.Equal(t, receipts[0].StepHash, receipts[1].StepHash)
	for _, group := range pair.groups {
		for _, replica := range group.replicas {
			require.Len(t, replica.machine.histories.listCreated(keys[0].GetCreateKey()), 1)
			require.EqualValues(t, 1, replica.machine.header.Protocol.MirrorPosition)
		}
	}
}

// BenchmarkCreateKeyMiss measures the storage lookup of a new key, which the filter usually prevents.
func BenchmarkCreateKeyMiss(b *testing.B) {
	const envelopeCount = 300_000
	p := newKeyedMachine(b, newSealKey("key"))
	for number := range envelopeCount {
		p.applyCommand(&Command{Appends: []*Append{newLifecycleAppend(number, 0)}, ConfirmedPosition: uint64(number)})
	}
	keys := make([]ids.EnvelopeKey, envelopeCount)
	for index := range keys {
		keys[index] = ids.EnvelopeKey(newLifecycleAppend(envelopeCount+index, 0).EnvelopeKey)
	}
	b.Run("prefix scan", func(b *testing.B) {
		for index := range b.N {
			p.machine.histories.readCreated(keys[index%len(keys)].GetCreateKey())
		}
	})
	b.Run("point read per origin", func(b *testing.B) {
		for index := range 2 * b.N {
			p.Get(makeStepKey(keys[index/2%len(keys)].WithOrigin(ids.Site(index%2)), 1))
		}
	})
}
