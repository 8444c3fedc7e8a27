package virtualcluster

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func holdMutexDuringSleep(mutex *sync.Mutex) {
	mutex.Lock()
	defer mutex.Unlock()
	time.Sleep(time.Second)
}

func TestChildProcessReportsFailure(t *testing.T) {
	for name, test := range map[string]struct {
		run             func(*testing.T)
		expectedPattern string
	}{
		"error":   {func(t *testing.T) { t.Error("planted error") }, "planted error"},
		"fatal":   {func(t *testing.T) { t.Fatal("planted error") }, "planted error"},
		"cleanup": {func(t *testing.T) { t.Cleanup(func() { t.Error("planted error") }) }, "planted error"},
		"panic":   {func(*testing.T) { panic("planted error") }, "panic: planted error"},
		"endless": {func(*testing.T) { select {} }, "hang: the test has not ended"},
		"mutex": {func(*testing.T) {
			var mutex sync.Mutex
			go holdMutexDuringSleep(&mutex)
			holdMutexDuringSleep(&mutex)
		}, `(?s)hang: the virtual clock has stopped.*with a frame in \S*child_process_test.go:.*goroutine \d+ \[sleep.*holdMutexDuringSleep`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := runChild(t, test.run)
			require.Error(t, err)
			require.Regexp(t, test.expectedPattern, output)
			require.NotContains(t, output, successLine)
		})
	}
}
