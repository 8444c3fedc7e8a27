package recovery

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/admin"
	"serafin.example/store/test/testcluster"
)

func (f *fixture) waitForArchivedCount(site string, expected int) {
	f.t.Helper()
	operator, err := admin.NewArchiveOperator(f.File, site, nil, io.Discard)
	require.NoError(f.t, err)
	f.WaitUntil(fmt.Sprintf("site %s has archived %d envelopes", site, expected), func() error {
		status, err := operator.GetStatus(f.t.Context())
		if err == nil && (int(status.EnvelopeCount) != expected || status.DamagedCount > 0 || !status.OldestErasureTime.IsZero()) {
			return fmt.Errorf("its status is %+v", status)
		}
		return err
	})
}

func TestArchiveInAVersionedS3Bucket(t *testing.T) {
	f := startFixture(t, withFrequentCleanupRounds)
	server := objectstoretest.StartS3(t)
	require.NoError(t, server.Client.EnableVersioning(t.Context(), server.Bucket))
	getAttachArguments := func(site, location, credentialsFile string) []string {
		return []string{"archive", "attach", site, "--location", location, "--credentials-file", credentialsFile, "--evict", "--archive-after", "0s"}
	}
	attachArchive := func(site string) {
		f.waitForCommand(getAttachArguments(site, server.Location+"/"+site, server.CredentialsFile)...)
	}
	attachArchive("a")
	for expected, arguments := range map[string][]string{
		"each site needs its own archive": getAttachArguments("b", server.Location+"/a", server.CredentialsFile),
		"missing.json":                    getAttachArguments("b", server.Location+"/b", filepath.Join(t.TempDir(), "missing.json")),
	} {
		f.WaitUntil("the attachment is refused", func() error {
			output, err := f.runCommand(arguments...)
			if require.Error(t, err); !strings.Contains(output, expected) {
				return fmt.Errorf("the output is %s", output)
			}
			return nil
		})
	}
	attachArchive("b")

	envelopeIDs := f.createEnvelopes("a", 12)
	f.signEnvelopes("a", envelopeIDs, signerIDs...)
	f.waitForArchivedCount("a", 12)
	f.waitForArchivedCount("b", 12)
	f.WaitForSuccess("a", f.NewPurge(envelopeIDs[0]))
	f.WaitUntil("no version of the purged envelope's bundles is left", func() error {
		versions := slices.Collect(server.Client.ListObjectsIter(t.Context(), server.Bucket, minio.ListObjectsOptions{Recursive: true, WithVersions: true}))
		require.GreaterOrEqual(t, len(versions), 2*11)
		for _, version := range versions {
			if strings.Contains(version.Key, envelopeIDs[0][1:]) {
				return fmt.Errorf("the bucket has %s", version.Key)
			}
		}
		return nil
	})

	f.waitUntilEvicted()
	f.InjectFaults("wipe b", "start b")
	attachArchive("b")
	f.waitForArchivedCount("b", 11)
	require.Contains(t, f.waitForCommand("archive", "audit", "b", "--scrub"), "11 envelopes, 0 bundles await their repair")
	f.WaitUntil("the audit succeeds with --dir", func() error {
		return exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "archive", "audit", "b", "--dir", f.Directory).Run()
	})
	f.requireRecovery()
}

// waitForCommand is requireCommand for a command that fails while nodes start or are slow.
func (f *fixture) waitForCommand(arguments ...string) (output string) {
	f.t.Helper()
	f.WaitUntil(fmt.Sprintf("serafin %v succeeds", arguments), func() (err error) {
		if output, err = f.runCommand(arguments...); err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	})
	return output
}

func TestEnvelopesOfTheReleaseAreArchivedAfterARollingUpgrade(t *testing.T) {
	f := startRelease(t, clusterversion.Minimum, withFrequentCleanupRounds)
	f.signEnvelopes("a", f.createEnvelopes("a", 12), signerIDs...)
	for _, name := range []string{"a1", "a2", "a3", "b1", "b2", "b3", "witness"} {
		if name == "witness" {
			output, err := f.runCommand("archive", "attach", "a", "--location", t.TempDir())
			require.Error(t, err)
			require.Contains(t, output, "cluster version")
		}
		f.launcher.SetExecutable(f.current, name)
		f.InjectFaults("stop "+name, "start "+name)
		f.WaitUntilHealthy()
	}
	f.waitForCurrentVersion()
	for _, site := range []string{"a", "b"} {
		location := filepath.Join(f.Directory, "archive-"+site)
		require.NoError(t, os.Mkdir(location, 0o700))
		f.waitForCommand("archive", "attach", site, "--location", location, "--evict", "--archive-after", "1s")
		f.waitForArchivedCount(site, 12)
	}
	f.waitUntilEvicted()
	f.requireRecovery()
}
