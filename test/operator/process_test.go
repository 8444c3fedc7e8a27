package operator_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"serafin.example/store/client"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

// restartWithLogPipe restarts a1 with a named pipe as its standard error, and returns the pipe's only reader.
func (f *fixture) restartWithLogPipe() *os.File {
	f.ApplyFaults("stop a1")
	path := filepath.Join(f.Directory, "logs", "a1.log")
	require.NoError(f.t, errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)))
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { pipe.Close() })
	defer os.Remove(path)
	f.ApplyFaults("start a1")
	f.WaitUntilHealthy()
	return pipe
}

// requireSurvival makes a1 log by a restart of a3, and requires that all nodes and the witness work afterwards.
func (f *fixture) requireSurvival() {
	f.ApplyFaults("stop a3")
	f.WaitForStatus("a", "only a3 is down", func(status client.SiteStatus) bool { return status.NodesUp == 2 })
	completeEnvelope(f.t, f.NewSiteClient("a"))
	f.ApplyFaults("start a3")
	f.WaitUntilHealthy()
	f.WaitForStatus("a", "the witness is reachable", func(status client.SiteStatus) bool { return status.WitnessReachable })
}

func TestNodeSurvivesClosedLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	require.NoError(t, f.restartWithLogPipe().Close())
	f.requireSurvival()
}

func TestNodeSurvivesBlockedLog(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	descriptor := int(f.restartWithLogPipe().Fd())
	err := unix.SetNonblock(descriptor, true)
	for err == nil {
		_, err = unix.Write(descriptor, []byte("\n"))
	}
	require.ErrorIs(t, err, unix.EAGAIN)
	f.requireSurvival()
}

func TestNodeSurvivesHangupSignal(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	require.NoError(t, syscall.Kill(f.GetNode("a1").PID, syscall.SIGHUP))
	f.requireSurvival()
}

func TestStopFinishesSlowUpload(t *testing.T) {
	t.Parallel()
	const chunkCount, chunkInterval = 70, 100 * time.Millisecond
	f := startFixture(t, testcluster.Options{})
	node := f.GetNode("a1")
	body, bodyWriter := io.Pipe()
	// "100 Continue" shows that the handler is running.
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() {
		go func() {
			err := syscall.Kill(node.PID, syscall.SIGTERM)
			for index := 0; index < chunkCount && err == nil; index++ {
				time.Sleep(chunkInterval)
				_, err = bodyWriter.Write(make([]byte, 8<<10))
			}
			bodyWriter.CloseWithError(err)
		}()
	}})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, node.URL+"/v1/files", body)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + f.File.Tokens[testcluster.Tenant]}, "Expect": {"100-continue"}}
	answer, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer answer.Body.Close()
	require.Equal(t, http.StatusCreated, answer.StatusCode)
}

// delaySystemCalls delays each of a1's calls in the comma-separated callNames, until the test ends or stop is called.
func (f *fixture) delaySystemCalls(t *testing.T, callNames, delay string) (stop func()) {
	strace := prerequisite.FindTool(t, "strace")
	if os.Geteuid() != 0 {
		prerequisite.ReportMissing(t, "attaching strace to a node needs root")
	}
	ctx, stop := context.WithCancel(t.Context())
	tracer := exec.CommandContext(ctx, strace, "--follow-forks", "--output=/dev/null", "--trace="+callNames,
		"--inject="+callNames+":delay_enter="+delay, fmt.Sprint("--attach=", f.GetNode("a1").PID))
	require.NoError(t, tracer.Start())
	t.Cleanup(func() { _ = tracer.Wait() })
	return stop
}

// The delay is too short to stop the node, and too long for any request that waits for it.
func TestNodeWithSlowDiskStopsNoShard(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	getReadiness := func() string {
		response, err := http.Get(f.GetNode("a1").URL + "/readyz")
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		return response.Status + string(body)
	}
	stopDelay := f.delaySystemCalls(t, "fsync,fdatasync,io_submit", "6s")
	f.waitForText("disk_slow", getReadiness)
	api := f.NewSiteClient("b")
	for range 30 {
		completeEnvelope(t, api)
	}
	stopDelay()
	f.waitForText("200 OK", getReadiness)
	f.WaitUntilRepaired("a")
}

func TestPeerTakesOverFromSiteWithSlowDiskAndDeadNode(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	envelopeID := createEnvelope(t, f.NewSiteClient("a"))
	f.ApplyFaults("kill a3")
	stopDelay := f.delaySystemCalls(t, "fsync,fdatasync,io_submit", "6s")
	f.WaitForStatus("b", "site b is alone", func(status client.SiteStatus) bool { return status.State == client.StateAlone })
	_, err := f.NewSiteClient("b").ApplyAction(t.Context(), envelopeID, client.ActionRequest{Type: client.StepSign, PartyID: "p1"})
	require.NoError(t, err)
	stopDelay()
	f.WaitForStatus("a", "site a has returned without a3", func(status client.SiteStatus) bool { return status.State == client.StateInSync })
	completeEnvelope(t, f.NewSiteClient("a"))
}

func TestNodeWithHungDiskStops(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{})
	f.ApplyFaults("pause b1")
	f.delaySystemCalls(t, "pread64,pwrite64,fsync,fdatasync,io_submit", "600s")
	f.waitForText("has not completed a write and a read", func() string { return readFile(t, f.Directory, "logs", "a1.log") })
	f.ApplyFaults("resume b1")
	completeEnvelope(t, f.NewSiteClient("a"))
	f.WaitUntilRepaired("b") // An equally long pause is no stall of the disk.
}
