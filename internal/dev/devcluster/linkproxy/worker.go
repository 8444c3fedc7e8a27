package linkproxy

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"syscall"
	"time"

	"serafin.example/store/internal/base/ids"
)

// workerProgramName is argument 0 of a worker process.
const workerProgramName = "serafin-link-proxy"

// A worker process runs the program of its parent, which can be a test binary and so has no common subcommand.
func init() {
	if len(os.Args) == 1 && os.Args[0] == workerProgramName {
		new(workerService).serveCalls(pipePair{os.Stdin, os.Stdout})
		os.Exit(0)
	}
}

type pipePair struct {
	io.Reader
	io.WriteCloser
}

// worker controls one Proxy of a Pool. The Proxy ends when client is closed.
type worker struct {
	client      *rpc.Client
	waitForExit func()
	// service is nil for a worker in another process.
	service *workerService
}

func startWorkerGoroutine() (worker, error) {
	clientEnd, serverEnd := net.Pipe()
	service, exited := &workerService{}, make(chan struct{})
	go func() {
		defer close(exited)
		service.serveCalls(serverEnd)
	}()
	return worker{rpc.NewClient(clientEnd), func() { <-exited }, service}, nil
}

func startWorkerProcess() (worker, error) {
	// In its own process group, a worker does not receive the terminal's SIGINT.
	command := &exec.Cmd{Path: "/proc/self/exe", Args: []string{workerProgramName}, Stderr: os.Stderr, SysProcAttr: &syscall.SysProcAttr{Setpgid: true}}
	requests, requestErr := command.StdinPipe()
	replies, replyErr := command.StdoutPipe()
	if err := errors.Join(requestErr, replyErr); err != nil {
		return worker{}, err
	}
	if err := command.Start(); err != nil {
		return worker{}, err
	}
	return worker{rpc.NewClient(pipePair{replies, requests}), func() { _ = command.Wait() }, nil}, nil
}

func (s *workerService) serveCalls(connection io.ReadWriteCloser) {
	lifetime, endLifetime := context.WithCancel(context.Background())
	s.lifetime = lifetime
	server := rpc.NewServer()
	_ = server.RegisterName("Worker", s) // Fails only for a type without suitable methods.
	server.ServeConn(pipePair{cancelingReader{connection, endLifetime}, connection})
	if s.proxy != nil {
		s.proxy.Close()
	}
}

// cancelingReader calls cancel at the end of the input, because rpc.Server.ServeConn then waits for running calls.
type cancelingReader struct {
	io.Reader
	cancel context.CancelFunc
}

func (r cancelingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if err != nil {
		r.cancel()
	}
	return count, err
}

// workerService has the methods of a Proxy in the form of package rpc. StartProxy must be the first call.
type workerService struct {
	proxy    *Proxy
	lifetime context.Context
}

// TargetRequest adds a process to a worker. One worker has its gateway.
type TargetRequest struct {
	ID           ids.NodeID
	Address      netip.AddrPort
	NeedsGateway bool
}

// DownRequest holds the arguments of Proxy.SetDown.
type DownRequest struct {
	IsDown    bool
	Processes []ids.NodeID
}

// CutRequest holds the arguments of Proxy.Cut.
type CutRequest struct {
	From, To Endpoint
	IsOneWay bool
}

// SlowRequest holds the arguments of Proxy.SlowProcess.
type SlowRequest struct {
	Process       ids.NodeID
	Delay         time.Duration
	BandwidthMbit int
}

func (s *workerService) StartProxy(options Options, _ *string) (err error) {
	s.proxy, err = Start(options)
	return err
}

func (s *workerService) AddTarget(request TargetRequest, gatewayAddress *string) error {
	if !request.NeedsGateway {
		s.proxy.targets.Store(request.ID, &target{address: request.Address})
		return nil
	}
	if err := s.proxy.AddTarget(request.ID, request.Address); err != nil {
		return err
	}
	*gatewayAddress = s.proxy.GetGatewayAddress(request.ID)
	return nil
}

func (s *workerService) SetDown(request DownRequest, _ *string) error {
	s.proxy.SetDown(request.IsDown, request.Processes...)
	return nil
}

func (s *workerService) Cut(request CutRequest, _ *string) error {
	s.proxy.Cut(request.From, request.To, request.IsOneWay)
	return nil
}

func (s *workerService) SlowProcess(request SlowRequest, _ *string) error {
	s.proxy.SlowProcess(request.Process, request.Delay, request.BandwidthMbit)
	return nil
}

func (s *workerService) HoldBulk(struct{}, *string) error {
	s.proxy.HoldBulk()
	return nil
}

func (s *workerService) Heal(struct{}, *string) error {
	s.proxy.Heal()
	return nil
}

func (s *workerService) WaitForFailure(struct{}, *string) error {
	select {
	case err := <-s.proxy.failures:
		return err
	case <-s.lifetime.Done():
		return nil
	}
}
