package recovery

import (
	"testing"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
)

func TestMigrationWithoutTheWitnessServesAtBothSites(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill witness")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a", "stop b")
	f.migrateAndStart(allProcessNames[1:]...)
	f.signEnvelopes("b", envelopeIDs, signerIDs[1])
	f.requireRightAnswers()
}

func TestMigrationOfTheOnlyRunningSiteServesWithoutALossReport(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a", "stop witness")
	f.migrateAndStart("witness", "a1", "a2", "a3")
	f.WaitUntil("the witness's disk is confirmed", func() error {
		_, err := f.runCommand("witness", "confirm-disk", "--confirm-newest-disks")
		return err
	})
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.WaitForState("a", client.StateAlone)
	f.migrateAndStart("b1", "b2", "b3")
	f.requireCompleteUpgrade()
	f.waitForFindings()
}
