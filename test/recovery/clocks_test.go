package recovery

import (
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/dev/history"
	"serafin.example/store/internal/dev/history/workload"
	"serafin.example/store/test/knownbug"
	"serafin.example/store/test/scenario"
	"serafin.example/store/test/testcluster"
)

const (
	year = 365 * 24 * time.Hour
	// deliveryDelay lets requests reach the sockets of a paused node.
	deliveryDelay = 200 * time.Millisecond
)

var siteANodes = []string{"a1", "a2", "a3"}

// clockOffsets has the layout of ClockOffsets in testdata/clock_offsets.go.
type clockOffsets struct{ Wall, Monotonic, Boot time.Duration }

// clockFixture is a cluster whose site a runs a build in which the test sets each process's clocks.
type clockFixture struct {
	*fixture
	programDirectory string
	offsets          map[string]clockOffsets
}

//go:embed testdata/clock_offsets.go
var clockOffsetsSource string

const timePath = "$GOROOT/src/time/time.go"

var clockOffsetsProgram = testcluster.DeclarePatchedProgram("clock-offsets", []testcluster.Patch{
	{Path: "$GOROOT/src/time/clock_offsets.go", New: clockOffsetsSource},
	{Path: timePath, Old: ":= runtimeNow()", New: ":= readShiftedClocks()"},
	{Path: timePath, Old: "subMono(runtimeNano()", New: "subMono(ClockOffsets[1].Load()+runtimeNano()"},
	{Path: timePath, Old: "subMono(t.ext, runtimeNano()", New: "subMono(t.ext, ClockOffsets[1].Load()+runtimeNano()"},
	{Path: "internal/base/clock/boot_linux.go", Old: "now.Nano()", New: "now.Nano() + time.ClockOffsets[2].Load()"},
	{Path: "internal/cluster/clustertime/clock.go", Old: "time.After(", New: "time.AfterShifted("},
}...)

// startClockFixture runs that build on otherNodes too.
func startClockFixture(t *testing.T, otherNodes ...string) *clockFixture {
	return startClockFixtureWith(t, func(*testcluster.Options) {}, otherNodes...)
}

func startClockFixtureWith(t *testing.T, adjust func(*testcluster.Options), otherNodes ...string) *clockFixture {
	f := &clockFixture{programDirectory: t.TempDir(), offsets: map[string]clockOffsets{}}
	f.fixture = startFixture(t, adjust, func(options *testcluster.Options) {
		executable := clockOffsetsProgram.GetExecutable(t)
		launcher := testcluster.NewLauncher(t, executable)
		for _, node := range slices.Concat(siteANodes, otherNodes) {
			path := filepath.Join(f.programDirectory, node)
			require.NoError(t, os.Link(executable, path))
			require.NoError(t, os.WriteFile(path+".clocks", make([]byte, binary.Size(clockOffsets{})), 0o600))
			launcher.SetExecutable(path, node)
		}
		options.Executable = launcher.Path
	})
	return f
}

func (f *clockFixture) shiftClocks(shift clockOffsets, nodes ...string) {
	for _, node := range nodes {
		previous := f.offsets[node]
		f.offsets[node] = clockOffsets{previous.Wall + shift.Wall, previous.Monotonic + shift.Monotonic, previous.Boot + shift.Boot}
		file, err := os.OpenFile(filepath.Join(f.programDirectory, node+".clocks"), os.O_WRONLY, 0)
		require.NoError(f.t, err)
		require.NoError(f.t, errors.Join(binary.Write(file, binary.NativeEndian, f.offsets[node]), file.Close()))
	}
}

func (f *clockFixture) createExpiringEnvelopes(count int, lifetime time.Duration) (envelopeIDs []string) {
	siteClient := f.NewSiteClient("a")
	for range count {
		receipt, err := siteClient.CreateEnvelope(f.t.Context(), client.CreateRequest{
			Parties: workload.NewParties(2), Documents: []client.File{client.NewFile("lease", []byte("lease"))}, ExpiresAt: time.Now().Add(lifetime),
		})
		require.NoError(f.t, err)
		envelopeIDs = append(envelopeIDs, receipt.EnvelopeID)
	}
	return envelopeIDs
}

// requireRightTimes requires that site a expires new envelopes on time, and adds a step with the right time to each open one.
func (f *clockFixture) requireRightTimes(openIDs []string) {
	f.t.Helper()
	siteClient, ctx := f.NewSiteClient("a"), f.t.Context()
	dueIDs := f.createExpiringEnvelopes(6, time.Second)
	for _, id := range openIDs {
		startTime := time.Now()
		_, err := siteClient.ApplyAction(ctx, id, client.ActionRequest{Type: client.StepView, PartyID: signerIDs[0]})
		require.NoError(f.t, err)
		record, err := siteClient.GetEnvelope(ctx, id)
		require.NoError(f.t, err)
		require.WithinRange(f.t, record.Steps[len(record.Steps)-1].Time, startTime.Add(-time.Minute), time.Now().Add(time.Minute))
	}
	for _, id := range dueIDs {
		f.WaitUntil("envelope "+id+" expires", func() error {
			record, err := siteClient.GetEnvelope(ctx, id)
			if err == nil && record.Status != client.StatusExpired {
				return fmt.Errorf("the status is %s", record.Status)
			}
			return err
		})
	}
}

func TestWrongWallClockChangesNoStepTimeAndNoExpiry(t *testing.T) {
	f := startClockFixture(t)
	openIDs := f.createExpiringEnvelopes(24, time.Hour)
	// The tokens and certificates of the cluster are valid for 10 years.
	for _, offset := range []time.Duration{year, -year, 20 * year} {
		f.shiftClocks(clockOffsets{Wall: offset}, "a1")
		f.requireRightTimes(openIDs)
		f.shiftClocks(clockOffsets{Wall: -offset}, "a1")
	}

	// The site's time server is wrong.
	f.shiftClocks(clockOffsets{Wall: year}, siteANodes...)
	f.requireRightTimes(openIDs)
	f.waitForStatusText("clock_wrong")
	f.shiftClocks(clockOffsets{Wall: -year}, "a2", "a3")

	// One of only two clocks is wrong, and has been since its node started.
	f.InjectFaults("kill a1", "start a1")
	f.WaitUntilHealthy()
	f.InjectFaults("kill b")
	f.requireRightTimes(openIDs)
	f.InjectFaults("kill witness", "kill a3")
	f.requireRightTimes(openIDs)
}

// sealDuringSuspension pauses nodes, seals envelopes through survivor, and requires that no read at nodes shows an
// earlier version. getShift returns what the pause does to the clocks.
func (f *clockFixture) sealDuringSuspension(target string, nodes []string, survivor string, getShift func(pause time.Duration) clockOffsets) {
	f.t.Helper()
	envelopeIDs := f.createEnvelopes("a", 24)
	var reads sync.WaitGroup
	startReads := func() {
		for _, id := range envelopeIDs {
			reads.Go(func() { f.SendOnce(target, f.NewRead(id)) })
		}
	}
	startReads() // Renews the leases.
	reads.Wait()
	f.InjectFaults("pause " + target)
	pauseTime := time.Now()
	f.signEnvelopes(survivor, envelopeIDs, signerIDs...)
	// No message of the peer site can announce the takeover, and the reads wait in the sockets.
	f.InjectFaults("cut a b")
	startReads()
	time.Sleep(deliveryDelay)
	f.shiftClocks(getShift(time.Since(pauseTime)), nodes...)
	f.InjectFaults("resume " + target)
	reads.Wait()
	f.InjectFaults("heal")
	f.requireRecovery()
}

func TestLeasesDoNotSurviveSuspension(t *testing.T) {
	t.Parallel()
	suspensions := map[string]func(time.Duration) clockOffsets{
		"only the wall clock advances": func(pause time.Duration) clockOffsets { return clockOffsets{Monotonic: -pause, Boot: -pause} },
		"only the boot clock advances": func(pause time.Duration) clockOffsets { return clockOffsets{Monotonic: -pause, Wall: -pause} },
	}
	for name, getShift := range suspensions {
		t.Run(name, func(t *testing.T) {
			f := startClockFixture(t)
			f.sealDuringSuspension("a", siteANodes, "b", getShift)
			f.sealDuringSuspension("a1", siteANodes[:1], "a2", getShift)
		})
	}
}

func stopAllClocks(pause time.Duration) clockOffsets { return clockOffsets{-pause, -pause, -pause} }

func TestLeasesDoNotSurviveASuspensionOfAllClocks(t *testing.T) {
	f := startClockFixture(t)
	f.sealDuringSuspension("a", siteANodes, "b", stopAllClocks)
	f.sealDuringSuspension("a1", siteANodes[:1], "a2", stopAllClocks)
}

func TestReadsWithoutLeasesNeedNoClock(t *testing.T) {
	f := startClockFixture(t)
	for _, node := range siteANodes {
		var settings config.Settings
		path := filepath.Join(f.Directory, "config", node, config.SettingsFileName)
		require.NoError(t, config.ReadJSON(path, &settings))
		settings.DisablesLeaderLease, settings.DisablesPeerLease = true, true
		require.NoError(t, atomicfile.WriteJSON(path, settings, atomicfile.NoSync))
	}
	f.restartInTurn(siteANodes...)
	f.sealDuringSuspension("a", siteANodes, "b", stopAllClocks)
	f.sealDuringSuspension("a1", siteANodes[:1], "a2", stopAllClocks)
}

// Site a resumes with a lease that seems valid, and finds repeats of the creates that site b has acknowledged meanwhile.
func TestCreateRepeatedAtAResumedSiteMakesOneEnvelope(t *testing.T) {
	t.Parallel()
	for name, faults := range map[string][]string{"takeover": {"pause a"}, "no witness": {"kill witness", "pause a"}} {
		t.Run(name, func(t *testing.T) {
			f := startClockFixture(t)
			f.createEnvelopes("a", 24)
			creates := make([]scenario.AttemptFunc, 24)
			for index := range creates {
				creates[index] = f.NewCreate(history.NewFile(scenario.SmallFileSize))
			}
			f.InjectFaults(faults...)
			pauseTime := time.Now()
			originals := f.SendConcurrently("b", len(creates), func(index int) scenario.AttemptFunc { return creates[index] })
			var repeats sync.WaitGroup
			for _, create := range creates {
				repeats.Go(func() { f.SendOnce("a", create) })
			}
			time.Sleep(deliveryDelay)
			f.shiftClocks(stopAllClocks(time.Since(pauseTime)), siteANodes...)
			f.InjectFaults("resume a")
			repeats.Wait()
			for index, create := range creates {
				assert.Equal(t, originals[index].EnvelopeID, f.WaitForSuccess("a", create).EnvelopeID)
			}
		})
	}
}

func TestSiteThatWasTakenOverDuringASuspensionBackdatesNoStep(t *testing.T) {
	f := startClockFixture(t)
	envelopeIDs := f.createEnvelopes("a", 24)
	f.requireRightTimesAfterSuspension(func() { f.signEnvelopes("b", envelopeIDs, signerIDs[0]) })
}

func TestSiteThatResumesWithoutTheWitnessBackdatesNoStep(t *testing.T) {
	f := startClockFixture(t)
	f.InjectFaults("kill witness")
	for _, node := range siteANodes {
		nodeClient, err := client.New(client.Options{Sites: []client.Site{{Name: "a", URLs: []string{f.GetNode(node).URL}}}, Token: f.File.Tokens[testcluster.Tenant]})
		require.NoError(t, err)
		f.WaitUntil("node "+node+" has lost the witness", func() error {
			status, err := nodeClient.GetStatus(t.Context(), "a")
			if err == nil && status.WitnessReachable {
				return errors.New("witness_reachable is true")
			}
			return err
		})
	}
	f.requireRightTimesAfterSuspension(func() {})
}

// The leaders have not noticed the loss of the witness, and no takeover voids their steps.
func TestSiteThatIsSuspendedAsTheWitnessFailsBackdatesNoStep(t *testing.T) {
	f := startClockFixture(t)
	f.InjectFaults("kill witness")
	f.requireRightTimesAfterSuspension(func() {})
}

func TestIsolatedSiteBackdatesNoStepAfterASuspension(t *testing.T) {
	knownbug.ExpectFailure(t, "LE2", "the step has the time of the suspended clocks")
	f := startClockFixture(t)
	f.InjectFaults("kill witness", "kill b")
	f.WaitForState("a", client.StateAlone)
	f.requireRightTimesAfterSuspension(func() {})
}

func (f *clockFixture) requireRightTimesAfterSuspension(runDuringPause func()) {
	// A step may be early by the tolerance of the agreed time.
	const pauseDuration, tolerance = 4 * time.Second, 2 * time.Second
	t := f.t
	f.InjectFaults("pause a")
	pauseTime := time.Now()
	runDuringPause()
	time.Sleep(time.Until(pauseTime.Add(pauseDuration)))
	resumeTime := time.Now()
	f.shiftClocks(stopAllClocks(resumeTime.Sub(pauseTime)), siteANodes...)
	f.InjectFaults("resume a")
	siteClient := f.NewSiteClient("a")
	for _, id := range f.createEnvelopes("a", 24) {
		record, err := siteClient.GetEnvelope(t.Context(), id)
		require.NoError(t, err)
		require.WithinRange(t, record.Steps[0].Time, resumeTime.Add(-tolerance), time.Now().Add(tolerance), "the step has the time of the suspended clocks")
	}
}

func TestResumedSiteAcceptsNothingThatExpiredDuringItsSuspension(t *testing.T) {
	requireExpiryAfterSuspension(t, 10*time.Minute)
}

func TestResumedSiteRefusesATokenThatExpiredLateInALongSuspension(t *testing.T) {
	requireExpiryAfterSuspension(t, 2*time.Hour)
}

// The requests wait in the sockets, so they precede every periodic round of the resumed nodes.
func requireExpiryAfterSuspension(t *testing.T, tokenLifetime time.Duration) {
	// The clocks miss more time than the test waits, so no stall can make anything expire early.
	const lifetime, longLifetime, missedTime = 10 * time.Minute, 2 * time.Hour, 3 * time.Hour
	f := startClockFixture(t, allNodeNames[3:6]...)
	envelopeIDs := append(f.createExpiringEnvelopes(12, lifetime), f.createExpiringEnvelopes(12, longLifetime)...)
	token, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "token", "--dir", f.Directory, "--tenant", testcluster.Tenant, "--lifetime", tokenLifetime.String()).Output()
	require.NoError(t, err)
	siteClient := f.NewSiteClient("a")
	getStatusCode := func(node string) int {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, f.GetNode(node).URL+"/v1/status", nil)
		request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
		response, err := http.DefaultClient.Do(request)
		if !assert.NoError(t, err) {
			return 0
		}
		defer response.Body.Close()
		return response.StatusCode
	}
	f.InjectFaults("kill witness")
	for _, node := range siteANodes {
		require.NotEqual(t, http.StatusUnauthorized, getStatusCode(node))
	}
	// Site b is paused too, so that its three clocks advance at one moment.
	f.InjectFaults("pause a", "pause b")
	pauseTime := time.Now()
	f.shiftClocks(clockOffsets{missedTime, missedTime, missedTime}, allNodeNames[3:6]...)
	f.InjectFaults("resume b")
	f.WaitForState("b", client.StateAlone)
	var senders sync.WaitGroup
	for _, node := range siteANodes {
		senders.Go(func() {
			assert.Equal(t, http.StatusUnauthorized, getStatusCode(node), "node %s accepts the expired token", node)
		})
	}
	for _, id := range envelopeIDs {
		senders.Go(func() {
			_, err := siteClient.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepSign, PartyID: signerIDs[0]})
			assert.ErrorContains(t, err, "invalid_transition", "envelope %s", id)
		})
	}
	time.Sleep(deliveryDelay)
	// A node whose clocks have measured a pause of 3 s counts as isolated, and waits for only one round.
	f.shiftClocks(stopAllClocks(time.Since(pauseTime)), siteANodes...)
	f.InjectFaults("resume a")
	senders.Wait()
	for _, id := range f.createExpiringEnvelopes(12, year) {
		record, err := siteClient.GetEnvelope(t.Context(), id)
		require.NoError(t, err)
		require.WithinDuration(t, time.Now().Add(missedTime), record.Steps[0].Time, lifetime)
	}
}

// The resumed leaders append at once, because the witness has answered until the suspension.
func TestResumedSiteAppliesNoWriteOfATokenThatExpiredDuringItsSuspension(t *testing.T) {
	const missedTime = 3 * time.Hour
	siteBNodes := allNodeNames[3:6]
	f := startClockFixture(t, append([]string{"witness"}, siteBNodes...)...)
	envelopeIDs := append(f.createEnvelopes("a", 12), f.createEnvelopes("b", 12)...)
	token, err := exec.CommandContext(t.Context(), testcluster.GetExecutable(t), "token", "--dir", f.Directory, "--tenant", testcluster.Tenant, "--lifetime", "2h").Output()
	require.NoError(t, err)
	f.InjectFaults("pause a", "pause b", "pause witness")
	pauseTime := time.Now()
	f.shiftClocks(clockOffsets{missedTime, missedTime, missedTime}, append([]string{"witness"}, siteBNodes...)...)
	f.InjectFaults("resume b", "resume witness")
	for _, id := range envelopeIDs[:12] {
		f.WaitForSuccess("b", f.NewRead(id)) // Its shard has taken over.
	}
	var senders sync.WaitGroup
	for index, id := range envelopeIDs {
		senders.Go(func() {
			url := f.GetNode(siteANodes[index%len(siteANodes)]).URL + "/v1/envelopes/" + id + "/actions"
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"type":"view","party_id":"`+signerIDs[0]+`"}`))
			request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
			if response, err := http.DefaultClient.Do(request); assert.NoError(t, err) {
				defer response.Body.Close()
				assert.Contains(t, []int{http.StatusUnauthorized, http.StatusServiceUnavailable}, response.StatusCode)
			}
		})
	}
	time.Sleep(deliveryDelay)
	f.shiftClocks(stopAllClocks(time.Since(pauseTime)), siteANodes...)
	f.InjectFaults("resume a")
	senders.Wait()
	for _, id := range envelopeIDs {
		require.Equal(t, 1, f.WaitForSuccess("a", f.NewRead(id)).Result.Version, "the expired token has added a step")
	}
}

// Advancing all clocks of site b leaves the same readings as a suspension of all other processes.
func TestSiteThatWasSuspendedWithTheWitnessStopsBackdatingSteps(t *testing.T) {
	const missedTime = 20 * time.Minute
	siteBNodes := allNodeNames[3:6]
	f := startClockFixture(t, siteBNodes...)
	f.signEnvelopes("a", f.createEnvelopes("a", 12), signerIDs...)
	f.InjectFaults("pause b")
	f.shiftClocks(clockOffsets{missedTime, missedTime, missedTime}, siteBNodes...)
	f.InjectFaults("resume b")
	for _, node := range siteANodes {
		f.WaitUntil("node "+node+" disputes the time", func() error {
			log, err := os.ReadFile(filepath.Join(f.Directory, "logs", node+".log"))
			if err == nil && !strings.Contains(string(log), "appends no step until") {
				return errors.New("its log has no such warning")
			}
			return err
		})
	}
	// The create gets 503, unless a first round without the witness's reply has corrected the time.
	create := f.NewCreate(history.NewFile(scenario.SmallFileSize))
	f.SendOnce("a", create)
	f.shiftClocks(clockOffsets{Wall: missedTime}, siteANodes...)
	record, err := f.NewSiteClient("a").GetEnvelope(t.Context(), f.WaitForSuccess("a", create).EnvelopeID)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now().Add(missedTime), record.Steps[0].Time, missedTime/2)
}

// The other four machines jump forward, which gives the readings of a suspension of a1, a2 and the witness.
func TestSuspensionOfTwoNodesAndTheWitnessStopsNoStep(t *testing.T) {
	const missedTime = 20 * time.Minute
	runningNodes := allNodeNames[2:6]
	f := startClockFixture(t, runningNodes[1:]...)
	f.signEnvelopes("a", f.createEnvelopes("a", 12), signerIDs...)
	f.InjectFaults("pause a", "pause b")
	f.shiftClocks(clockOffsets{missedTime, missedTime, missedTime}, runningNodes...)
	f.InjectFaults("resume a", "resume b")
	for _, site := range []string{"a", "b"} {
		for _, envelopeID := range f.createEnvelopes(site, 12) {
			record, err := f.NewSiteClient(site).GetEnvelope(t.Context(), envelopeID)
			require.NoError(t, err)
			require.WithinDuration(t, time.Now().Add(missedTime), record.Steps[0].Time, missedTime/2)
		}
	}
}
