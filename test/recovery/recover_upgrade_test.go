package recovery

import (
	"fmt"
	"strings"
	"testing"
)

func TestRecoveryAtTheInitialVersionNamesTheUpgrade(t *testing.T) {
	f := startPreviousRelease(t)
	f.launcher.SetExecutable(f.current, siteANodes...)
	f.restartInTurn(siteANodes...)
	f.WaitUntil("every wait names the upgrade", func() error {
		waits, err := f.GetOperator().RequestRecovery(t.Context(), "a")
		if text := strings.Join(waits, "\n"); err == nil && strings.Count(text, "finish the upgrade") != max(len(waits), 1) {
			return fmt.Errorf("the waits are %q", text)
		}
		return err
	})
}
