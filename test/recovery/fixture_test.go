// Package recovery tests process clusters with old, empty, unmounted and damaged disks. Every request is recorded,
// and the checks of `serafin check` decide whether its answer is right.
package recovery

import (
	"context"
	"io/fs"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/injector"
	"serafin.example/store/internal/dev/history/trial"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const probeInterval = 100 * time.Millisecond

// signerIDs holds the parties of createEnvelopes. The last signature seals an envelope.
var signerIDs = []string{"p1", "p2"}

func TestMain(m *testing.M) { testcluster.Main(m) }

// fixture is a cluster without load. A test may also inject faults that are not recorded.
type fixture struct {
	*scenario.Scenario
	t *testing.T
}

// startFixture marks the test as parallel, and returns a cluster with the default settings that is in sync.
func startFixture(t *testing.T, adjustments ...func(*testcluster.Options)) *fixture {
	useDefaults := func(options *testcluster.Options) { *options = testcluster.Options{RTT: options.RTT} }
	return &fixture{Scenario: scenario.Start(t, append([]func(*testcluster.Options){useDefaults}, adjustments...)...), t: t}
}

// createEnvelopes returns the ids of count new envelopes, each with its own document.
func (f *fixture) createEnvelopes(site string, count int) (envelopeIDs []string) {
	f.t.Helper()
	for _, create := range f.SendConcurrently(site, count, func(int) scenario.AttemptFunc { return f.NewCreate(history.NewFile(scenario.SmallFileSize)) }) {
		envelopeIDs = append(envelopeIDs, create.EnvelopeID)
	}
	return envelopeIDs
}

// newSignature has a new idempotency key.
func (f *fixture) newSignature(envelopeID, partyID string) scenario.AttemptFunc {
	request := f.Recorder.NewRequest(client.StepSign)
	request.PartyID = partyID
	return f.NewWrite(envelopeID, request)
}

// signEnvelopes returns once site has acknowledged the signatures of partyIDs on each envelope.
func (f *fixture) signEnvelopes(site string, envelopeIDs []string, partyIDs ...string) {
	f.t.Helper()
	for _, partyID := range partyIDs {
		f.SendConcurrently(site, len(envelopeIDs), func(index int) scenario.AttemptFunc { return f.newSignature(envelopeIDs[index], partyID) })
	}
}

// probeEnvelopes reads and signs each envelope at each site or node of targets for duration, and requires that every
// answer is right or retryable. A site that has forgotten a signature accepts another, which forks the envelope.
func (f *fixture) probeEnvelopes(duration time.Duration, envelopeIDs []string, targets ...string) {
	f.t.Helper()
	var senders sync.WaitGroup
	deadline := time.Now().Add(duration)
	for _, id := range envelopeIDs {
		for _, target := range targets {
			for _, attempt := range []scenario.AttemptFunc{f.NewRead(id), f.newSignature(id, signerIDs[0]), f.newSignature(id, signerIDs[1])} {
				senders.Go(func() {
					for ; time.Now().Before(deadline); time.Sleep(probeInterval) {
						f.SendOnce(target, attempt)
					}
				})
			}
		}
	}
	senders.Wait()
	f.requireRightAnswers()
}

func (f *fixture) getHistory() *history.History {
	recorded := f.Recorder.GetHistory()
	return recorded
}

// requireRightAnswers runs the checks that need no record of the faults on all answers so far.
func (f *fixture) requireRightAnswers() {
	f.t.Helper()
	recorded := f.getHistory()
	recorded.HasUnrecordedFaults = true
	scenario.RequireNoViolations(f.t, recorded)
}

// requireServed waits until each of sites serves every acknowledged step and file, and requires right answers.
func (f *fixture) requireServed(sites ...string) {
	f.t.Helper()
	workload.Audit(f.t.Context(), f.Recorder, testcluster.Timeout, sites...)
	f.requireRightAnswers()
}

// requireRecovery is requireServed for both sites, which must also be repaired and in sync, and have complete feeds and lists.
func (f *fixture) requireRecovery() {
	f.t.Helper()
	f.StopLoad()
	trial.AuditTogether(f.t.Context(), f.Recorder, testcluster.Timeout)
	f.requireRightAnswers()
}

// findDiskFiles returns the paths of the files in the data directories of a node, a site or the witness whose last
// path elements match pattern, such as "commit.log" or "records/*.sst".
func (f *fixture) findDiskFiles(target, pattern string) (paths []string) {
	for _, directory := range f.Injector.ListDataDirectories(target) {
		// Errors are ignored, because a running node creates and removes files meanwhile.
		_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			elements := strings.Split(path, "/")
			suffix := strings.Join(elements[max(0, len(elements)-1-strings.Count(pattern, "/")):], "/")
			if isMatch, _ := filepath.Match(pattern, suffix); isMatch && err == nil && !entry.IsDir() {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}

// damageDiskFiles applies damage, such as os.Remove or flipBitAt(15), to each of findDiskFiles, which must find one.
func (f *fixture) damageDiskFiles(target, pattern string, damage func(path string) error) {
	f.t.Helper()
	paths := f.findDiskFiles(target, pattern)
	require.NotEmpty(f.t, paths, "no file of %s matches %q", target, pattern)
	for _, path := range paths {
		require.NoError(f.t, damage(path))
	}
}

func flipBitAt(offset int64) func(path string) error {
	return func(path string) error { return injector.FlipBit(path, offset) }
}

// runCommand runs serafin with arguments and --cluster, and returns its standard output and standard error.
func (f *fixture) runCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), testcluster.Timeout)
	defer cancel()
	arguments = append(arguments, "--cluster", filepath.Join(f.Directory, clusterfile.Name))
	output, err := exec.CommandContext(ctx, testcluster.GetExecutable(f.t), arguments...).CombinedOutput()
	return string(output), err
}

// requireCommand is runCommand for a command that must succeed.
func (f *fixture) requireCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.runCommand(arguments...)
	require.NoError(f.t, err, "serafin %s: %s", strings.Join(arguments, " "), output)
	return output
}
