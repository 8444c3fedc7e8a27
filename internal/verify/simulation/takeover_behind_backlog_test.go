package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
	"serafin.example/store/internal/records/shard"
)

// backlogCreateCount exceeds the number of entries within which a Takeover is shipped with its Detach.
const backlogCreateCount = 20

// takeOverBehindBacklog isolates home with create in flight, and calls interruptHome once it is appended. Then away takes
// over behind a backlog, and ships nothing after its Detach until dropsCall is cleared. The cuts remain.
func (w scriptedWorld) takeOverBehindBacklog(t *testing.T, create write, interruptHome func(*request)) {
	w.home.witnessCutEndTime, w.away.witnessCutEndTime = w.now+time.Hour, w.now+time.Hour
	position := w.home.getView().header.Protocol.LogPosition
	sent := w.workload.sendWrite(w.home, create)
	cutLink(w.home, time.Hour)
	w.home.waitForProtocol("create", func(s *crosssite.State) bool { return s.LogPosition > position })
	interruptHome(sent)
	w.away.waitForProtocol("detach", (*crosssite.State).GetIsDetached)
	for range backlogCreateCount {
		w.requireReceipt(t, w.away, w.workload.newCreateWithoutFiles())
	}
	w.away.witnessCutEndTime = 0
	w.away.waitForProtocol("takeover", (*crosssite.State).GetIsSkipping)
	detachPosition := w.away.getView().header.Protocol.DetachPosition
	w.away.dropsCall = func(call *shard.Call) bool {
		return len(call.Shipment.GetRecords()) > 0 && call.Shipment.PreviousPosition >= detachPosition
	}
}

func TestKeptCreateIsServedWhileTakeoverIsBehindBacklog(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create, oldKey := w.workload.newCreateWithoutFiles(), w.key
		w.takeOverBehindBacklog(t, create, func(sent *request) { w.key = w.awaitResult(sent).Receipt.GetEnvelopeKey(create.key) })
		w.requireReceipt(t, w.away, w.workload.newView(oldKey))
		cutLink(w.home, 0)
		w.home.witnessCutEndTime = 0
		w.advanceTime(operationTimeout)
		for _, s := range w.sites {
			for _, key := range []ids.EnvelopeKey{w.key, oldKey} {
				require.NotNil(t, w.awaitResult(w.workload.sendOperation(s, shard.OperationKind_OPERATION_KIND_READ, key)).Record)
				require.True(t, w.requireReceipt(t, s, w.workload.newView(key)).IsTwoSite)
			}
		}
		require.Less(t, w.home.getView().header.Protocol.MirrorPosition, w.away.getView().header.Protocol.TakeoverPosition)
		w.away.dropsCall = nil
		w.awaitConvergence()
		w.checkEqualRows()
		require.Len(t, w.away.getView().envelopes[w.key].steps, 3)
	})
}

func TestDestroyedSiteRevivesNoCreateThatItsTakeoverVoided(t *testing.T) {
	runScript(t, func(t *testing.T, w scriptedWorld) {
		create := w.workload.newCreateWithoutFiles()
		w.takeOverBehindBacklog(t, create, func(*request) { w.home.stopSite() })
		key := w.requireReceipt(t, w.away, create).GetEnvelopeKey(create.key)
		cutLink(w.home, 0)
		w.home.witnessCutEndTime = 0
		w.home.startSite()
		w.advanceTime(2 * operationTimeout)
		require.True(t, w.requireReceipt(t, w.away, create).IsTwoSite)
		w.away.loseGroup(time.Minute, true)
		w.waitUntil("declaration", recoveryTimeout, func() string {
			w.home.declarePeerDestroyed()
			return describeIf(!w.home.getView().header.Protocol.Recovery.GetIsPeerDestroyed(), "home has not replaced its peer")
		})
		_, hasDuplicate := w.home.getView().findDuplicate(key)
		require.False(t, hasDuplicate)
		require.Equal(t, key, w.requireReceipt(t, w.home, create).GetEnvelopeKey(create.key))
	})
}
