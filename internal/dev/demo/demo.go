// Package demo signs a document on a temporary local cluster while one of its sites fails.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/devcluster"
)

const (
	nodesPerSite  = 3
	roundTripTime = 30 * time.Millisecond
)

// Run starts a cluster from the running serafin program, runs the scenario and prints one line
// per stage. It stops the cluster and removes its data before it returns, also if ctx ends.
func Run(ctx context.Context, output io.Writer) (err error) {
	directory, err := os.MkdirTemp("", "serafin-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()

	fmt.Fprintf(output, "Starting two sites of %d nodes and a witness, %v apart, in %s\n", nodesPerSite, roundTripTime, directory)
	startTime := time.Now()
	cluster, err := devcluster.Start(ctx, devcluster.Options{Directory: directory, NodesPerSite: nodesPerSite, RTT: roundTripTime, ArchiveAfter: new(time.Duration)})
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()
	printStage(output, startTime, "The cluster is up and in sync.")

	file, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	if err != nil {
		return err
	}
	api, err := newClient(file)
	if err != nil {
		return err
	}
	defer api.CloseIdleConnections()
	return runScenario(ctx, output, file, api, func(ctx context.Context, arguments ...string) error {
		return devcluster.ApplyFault(ctx, directory, arguments...)
	})
}

func newClient(file *clusterfile.File) (*client.Client, error) {
	options, err := clusterclient.NewOptions(file)
	if err != nil {
		return nil, err
	}
	options.Token = file.Tokens["demo"]
	return client.New(options)
}
