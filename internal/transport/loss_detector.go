package transport

import (
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"serafin.example/store/internal/ids"
)

const (
	lossSampleInterval = 100 * time.Millisecond
	recentLossLifetime = 10 * time.Second
)

// lossDetector follows the retransmissions of one connection between sites.
type lossDetector struct {
	readLossCount func() int64

	mutex                sync.Mutex
	lossCount            int64
	sampleTime, lossTime time.Time
}

// readLossCount returns the retransmissions that the receiver has not reported as duplicates, or 0 after an error.
func readLossCount(raw syscall.RawConn) (count int64) {
	_ = raw.Control(func(descriptor uintptr) {
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			count = int64(info.Total_retrans) - int64(info.Dsack_dups)
		}
	})
	return count
}

func (d *lossDetector) hasRecentLoss(now time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.sampleTime) >= lossSampleInterval {
		count := d.readLossCount()
		if count > d.lossCount {
			d.lossTime = now
		}
		d.lossCount, d.sampleTime = count, now
	}
	return now.Sub(d.lossTime) < recentLossLifetime
}

// HasRecentLoss reports whether the files that are written to node, of the peer site, have lately lost packets.
func (t *Transport) HasRecentLoss(node ids.NodeID) bool {
	outbound, err := t.getConnection(route{node, ChannelBulkWrite})
	if err != nil {
		return false
	}
	detector := outbound.losses.Load()
	return detector != nil && detector.hasRecentLoss(time.Now())
}
