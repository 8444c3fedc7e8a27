package recovery

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/net/versiontracker"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

var allProcessNames = []string{"witness", "a1", "a2", "a3", "b1", "b2", "b3"}

func (f *upgradeFixture) getDirectories(processName string) (configDirectory, dataDirectory string) {
	dataDirectory = f.File.Witness.DataDirectory
	if processName != "witness" {
		dataDirectory = f.GetNode(processName).DataDirectory
	}
	return filepath.Join(f.Directory, "config", processName), dataDirectory
}

// runOnDirectories runs a command of executable on the directories of a process, until it exits.
func (f *upgradeFixture) runOnDirectories(executable, command, processName string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	configDirectory, dataDirectory := f.getDirectories(processName)
	output, err := exec.CommandContext(ctx, executable, command, "--config", configDirectory, "--data-dir", dataDirectory).CombinedOutput()
	return string(output), err
}

func (f *upgradeFixture) requireRefusal(executable, command, processName, expectedText string) {
	f.t.Helper()
	output, err := f.runOnDirectories(executable, command, processName)
	require.Error(f.t, err, output)
	require.Contains(f.t, output, expectedText)
}

// hashProcessFiles returns the hash of each file of a process, by path.
func (f *upgradeFixture) hashProcessFiles(processName string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	configDirectory, dataDirectory := f.getDirectories(processName)
	for _, directory := range []string{configDirectory, dataDirectory} {
		require.NoError(f.t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() {
				return err
			}
			content, err := os.ReadFile(path)
			hashes[path] = sha256.Sum256(content)
			return err
		}))
	}
	return hashes
}

func (f *upgradeFixture) migrateProcess(processName string) {
	f.t.Helper()
	output, err := f.runOnDirectories(f.current, "migrate", processName)
	require.NoError(f.t, err, output)
}

// migrateAndStart follows the procedure of docs/upgrade.md.
func (f *upgradeFixture) migrateAndStart(processNames ...string) {
	f.t.Helper()
	for _, name := range processNames {
		f.migrateProcess(name)
	}
	f.launcher.SetExecutable(f.current, processNames...)
	f.injectFaultOnEach("start", processNames)
}

// killClusterWithBacklog leaves steps and a file that only the disks of site a have. It returns open envelopes of site b.
func (f *upgradeFixture) killClusterWithBacklog() (openIDs []string) {
	f.t.Helper()
	envelopeIDs := f.createEnvelopes("b", 24)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs[:12], signerIDs...)
	f.WaitForSuccess("a", f.NewCreate(history.NewFile(scenario.LargeFileSize)))
	f.InjectFaults("kill a", "kill witness")
	return envelopeIDs[12:]
}

func TestMigrationKeepsAllDataOfTheFirstRelease(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	f.requireRefusal(f.current, "migrate", "a1", "stop the process that uses the directory")
	f.requireRefusal(f.current, "migrate", "witness", "stop the process that uses the directory")
	f.InjectFaults("stop b1")
	f.requireRefusal(f.current, "migrate", "b1", "runs at cluster version 1")
	f.InjectFaults("start b1")
	f.WaitUntilHealthy()
	openIDs := f.killClusterWithBacklog()

	for name, command := range map[string]string{"a1": "node", "witness": "witness"} {
		expectedHashes := f.hashProcessFiles(name)
		f.requireRefusal(f.current, command, name, "serafin migrate --config")
		require.Equal(t, expectedHashes, f.hashProcessFiles(name), "the refused start has changed a file")
		f.migrateProcess(name)
		expectedHashes = f.hashProcessFiles(name)
		f.migrateProcess(name)
		require.Equal(t, expectedHashes, f.hashProcessFiles(name), "the repeat has changed a file")
		f.requireRefusal(f.previous, command, name, "requires_a_program_with_cluster_version")
	}
	f.migrateAndStart(allProcessNames...)
	f.signEnvelopes("b", openIDs, signerIDs...)
	f.requireRefusal(f.current, "migrate", "b1", "stop the process that uses the directory")
	f.requireCompleteUpgrade()
	require.Empty(t, f.findDiskFiles("a", "quarantine/*/*"), "intact data was quarantined")
}

func TestMigrationOfTheFirstReleaseServesBesideADeadNodeAtEachSite(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	envelopeIDs := f.createEnvelopesAtBothSites()
	f.InjectFaults("kill a3", "kill b3")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("stop a", "stop b", "stop witness")
	f.migrateAndStart("witness", "a1", "a2", "b1", "b2")
	f.signEnvelopes("b", envelopeIDs, signerIDs[1])
	f.requireRightAnswers()

	f.requireRefusal(f.current, "node", "a3", "serafin migrate --config")
	f.migrateAndStart("a3")
	// An old program is refused, and a new one on an empty disk gets the version from the others.
	f.InjectFaults("start b3")
	f.waitForStatusText("outdated_program")
	f.launcher.SetExecutable(f.current, "b3")
	f.InjectFaults("wipe b3", "start b3")
	f.requireCompleteUpgrade()
}

// The dead b3 holds release 0.2 at the older version.
func TestMigrationOfAnUnfinishedUpgradeKeepsAllData(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]clusterversion.Version{"version 1": clusterversion.Initial, "version 3": clusterversion.RevisedRules} {
		t.Run(name, func(t *testing.T) {
			var secondRelease string
			f := startRelease(t, clusterversion.Initial, func(*testcluster.Options) {
				secondRelease = testcluster.GetReleaseExecutable(t, releaseCommits[clusterversion.Minimum])
			})
			envelopeIDs, survivors := f.createEnvelopesAtBothSites(), allProcessNames[:len(allProcessNames)-1]
			f.InjectFaults("kill b3")
			f.launcher.SetExecutable(secondRelease, survivors...)
			for _, survivor := range survivors {
				f.InjectFaults("stop "+survivor, "start "+survivor)
				if survivor != "witness" {
					f.CreateEnvelope(survivor)
				}
			}
			// The witness passes version on to the others.
			f.InjectFaults("stop witness")
			configDirectory, dataDirectory := f.getDirectories("witness")
			cluster, err := config.ReadCluster(configDirectory)
			require.NoError(t, err)
			require.NoError(t, versiontracker.WriteFile(vfs.Default, dataDirectory, cluster.ID, version))
			f.InjectFaults("start witness")
			f.waitForStatusText("Cluster " + name)

			// Neither with its data nor on an empty disk does an upgraded witness raise the running cluster.
			f.InjectFaults("stop witness")
			f.requireRefusal(f.current, "witness", "witness", "serafin migrate --config")
			require.NoError(t, os.RemoveAll(filepath.Join(configDirectory, versiontracker.FileName)))
			require.NoError(t, os.Rename(dataDirectory, dataDirectory+".unmounted"))
			f.launcher.SetExecutable(f.current, "witness")
			f.InjectFaults("start witness")
			f.waitForProcessLog("witness", "runs at cluster "+name)
			require.NoError(t, os.Remove(dataDirectory), "the refused start has created a file")
			require.NoError(t, os.Rename(dataDirectory+".unmounted", dataDirectory))
			f.launcher.SetExecutable(secondRelease, "witness")
			f.InjectFaults("kill witness", "start witness")
			f.signEnvelopes("a", envelopeIDs, signerIDs[0])
			f.waitForStatusText("Cluster " + name)
			f.WaitForState("a", client.StateInSync)

			f.InjectFaults("stop a", "stop b", "stop witness")
			f.migrateAndStart(survivors...)
			f.signEnvelopes("b", envelopeIDs, signerIDs[1])
			f.migrateAndStart("b3")
			f.requireCompleteUpgrade()
		})
	}
}

func TestMachinesRestoredFromBeforeTheMigrationSealNothingTwice(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("snapshot a", "kill witness", "kill a")
	f.migrateAndStart(allProcessNames...)
	f.requireCompleteUpgrade()
	f.InjectFaults("kill b")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])

	f.InjectFaults("cut a witness", "kill a", "rollback a")
	for _, node := range siteANodes {
		for _, name := range []string{membership.FileName, versiontracker.FileName, config.AnchorFileName} {
			require.NoError(t, os.Remove(filepath.Join(f.Directory, "config", node, name)))
		}
	}
	f.migrateAndStart(siteANodes...)
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a")
	f.InjectFaults("heal")
	f.waitForStatusText("shard_in_doubt")
	f.InjectFaults("start b")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
}

// Only a3 has the seals, and it is migrated last.
func TestMigrationOfOldDisksBesideAnAbsentIntactNodeSealsNothingTwice(t *testing.T) {
	f := startRelease(t, clusterversion.Initial)
	envelopeIDs := f.createEnvelopes("a", 12)
	f.InjectFaults("kill b")
	envelopeIDs = append(envelopeIDs, f.createEnvelopes("a", 12)...)
	f.signEnvelopes("a", envelopeIDs, signerIDs[0])
	f.InjectFaults("snapshot a1", "snapshot a2")
	f.signEnvelopes("a", envelopeIDs, signerIDs[1])
	f.InjectFaults("kill a", "kill witness", "rollback a1", "rollback a2")
	f.migrateAndStart("witness", "a1", "a2", "b1", "b2", "b3")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.migrateAndStart("a3")
	f.probeEnvelopes(witnessSettleTime, envelopeIDs, "a", "b")
	f.requireCompleteUpgrade()
}
