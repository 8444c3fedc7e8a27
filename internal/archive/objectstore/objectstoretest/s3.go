package objectstoretest

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/atomicfile"
	"serafin.example/store/test/prerequisite"
)

const (
	startTimeout = 2 * time.Minute
	// maxStartAttemptCount allows for another process taking the chosen port before the server binds it.
	maxStartAttemptCount = 3
)

// S3 is a MinIO server on loopback with one empty bucket.
type S3 struct {
	// Location and CredentialsFile are the parameters of objectstore.Open.
	Location        string
	CredentialsFile string
	Bucket          string
	DataDirectory   string
	Client          *minio.Client
}

// StartS3 starts a server that runs until the test ends.
func StartS3(t testing.TB) *S3 {
	t.Helper()
	program := prerequisite.FindTool(t, "minio")
	var failures error
	for range maxStartAttemptCount {
		server, err := startServer(t, program)
		if err == nil {
			return server
		}
		failures = errors.Join(failures, err)
	}
	t.Fatal(failures)
	return nil
}

func startServer(t testing.TB, program string) (*S3, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())

	homeDirectory := t.TempDir()
	server := &S3{Location: "s3://serafin/test", Bucket: "serafin", CredentialsFile: filepath.Join(homeDirectory, "s3.json"), DataDirectory: t.TempDir()}
	keys := objectstore.Credentials{Endpoint: "http://" + address, AccessKeyID: "serafin", SecretAccessKey: rand.Text()}
	require.NoError(t, atomicfile.WriteJSON(server.CredentialsFile, keys, atomicfile.NoSync))
	server.Client, err = minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(keys.AccessKeyID, keys.SecretAccessKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)

	output := &startOutput{listening: make(chan struct{})}
	command := exec.Command(program, "server", "--address", address, server.DataDirectory)
	command.Env = []string{"HOME=" + homeDirectory, "MINIO_ROOT_USER=" + keys.AccessKeyID, "MINIO_ROOT_PASSWORD=" + keys.SecretAccessKey, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}
	command.Stdout, command.Stderr = output, output
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	running, reportExit := context.WithCancelCause(context.Background())
	go func() { reportExit(command.Wait()) }()
	stopServer := func() {
		_ = command.Process.Kill() // It fails only if the process has exited.
		<-running.Done()
	}
	t.Cleanup(stopServer)
	select {
	case <-output.listening:
		return server, server.Client.MakeBucket(t.Context(), server.Bucket, minio.MakeBucketOptions{})
	case <-running.Done():
	case <-time.After(startTimeout):
		stopServer()
	}
	return nil, fmt.Errorf("minio did not start on %s: %w\n%s", address, context.Cause(running), output.text)
}

// startOutput closes listening once the server has printed its API address.
type startOutput struct {
	text      []byte
	listening chan struct{}
}

func (o *startOutput) Write(data []byte) (int, error) {
	marker := []byte("API: http")
	if !bytes.Contains(o.text, marker) {
		if o.text = append(o.text, data...); bytes.Contains(o.text, marker) {
			close(o.listening)
		}
	}
	return len(data), nil
}
