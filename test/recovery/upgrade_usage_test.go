package recovery

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
)

func TestUsageIncludesDataOfThePreviousRelease(t *testing.T) {
	const envelopeCount, fileSize = 30, 1000
	f := startRelease(t, clusterversion.FinalRules)
	f.CreateBacklog("a", envelopeCount, fileSize)
	f.launcher.SetExecutable(f.current, "default")
	f.InjectFaults("stop a", "stop b", "stop witness", "start witness", "start a", "start b")
	f.waitForCurrentVersion()
	f.WaitUntil("the tenant is listed by name with all its data", func() error {
		output, err := exec.CommandContext(t.Context(), f.current, "tenant", "list", "--json", "--dir", f.Directory).CombinedOutput()
		var tenant client.Tenant
		if err == nil {
			err = json.Unmarshal(output, &tenant)
		}
		if err == nil && (tenant.Name != "demo" || tenant.EnvelopeCount != envelopeCount || tenant.FileBytes != envelopeCount*fileSize || tenant.IsUsageIncomplete) {
			return fmt.Errorf("the list is %s", output)
		}
		return err
	})
}
