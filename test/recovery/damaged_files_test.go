package recovery

import (
	"bytes"
	"errors"
	"os"
	"syscall"
	"testing"
	"time"

	"serafin.example/store/internal/dev/history/injector"
)

func truncateTo(length int64) func(string) error {
	return func(path string) error { return os.Truncate(path, length) }
}

func flipLastRecord(path string) error {
	content, err := os.ReadFile(path)
	return errors.Join(err, injector.FlipBit(path, int64(len(bytes.TrimRight(content, "\x00"))-1)))
}

// Only a1 and a2 have the signatures. If a1 took its damaged files for shorter ones, it would form a majority with a3.
func TestDamagedDiskDoesNotOutvoteIntactOne(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]struct {
		pattern string
		apply   func(string) error
	}{
		"header flipped":         {"commit.log", flipBitAt(15)},
		"last record flipped":    {"commit.log", flipLastRecord},
		"log truncated":          {"commit.log", truncateTo(4096)},
		"logs of the DB deleted": {"records/*.log", os.Remove},
		"manifest truncated":     {"records/MANIFEST-*", truncateTo(0)},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopes("a", 12)
			f.InjectFaults("kill b", "kill a3")
			f.signEnvelopes("a", envelopeIDs, signerIDs...)
			f.InjectFaults("kill a1", "kill a2")
			f.damageDiskFiles("a1", damage.pattern, damage.apply)
			f.InjectFaults("start a1", "start a3")
			f.probeEnvelopes(3*time.Second, envelopeIDs, "a1", "a3")
			f.InjectFaults("start a2")
			f.probeEnvelopes(time.Second, envelopeIDs, "a")
			f.InjectFaults("start b")
			f.requireRecovery()
		})
	}
}

func TestLogsDeletedUnderAllRunningNodesLoseNothing(t *testing.T) {
	t.Parallel()
	for name, stopNodes := range map[string]func(*fixture){
		"stopped by the operator": func(*fixture) {},
		"stopped by themselves":   (*fixture).waitUntilNodesHaveExited,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			envelopeIDs := f.createEnvelopes("a", 20)
			f.damageDiskFiles("a", "*.log", os.RemoveAll)
			f.damageDiskFiles("b", "*.log", os.RemoveAll)
			f.probeEnvelopes(probeInterval, envelopeIDs, "a")
			stopNodes(f)
			f.InjectFaults("stop a", "stop b", "start a", "start b")
			f.requireRecovery()
		})
	}
}

func (f *fixture) waitUntilNodesHaveExited() {
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3"} {
		f.WaitUntil(name+" has exited", func() error {
			if pid := f.GetNode(name).PID; pid > 0 && syscall.Kill(pid, 0) == nil {
				return errors.New("the process is running")
			}
			return nil
		})
	}
}
