package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterclient"
	"serafin.example/store/internal/server/diagnostics"
)

const clearScreenSequence = "\x1b[H\x1b[2J"

// diagnosisFlags holds the flags that `status` and `explain` share.
type diagnosisFlags struct {
	*clusterclient.OperatorFlags
	isJSON bool
}

func addDiagnosisFlags(command *cobra.Command) *diagnosisFlags {
	f := &diagnosisFlags{OperatorFlags: clusterclient.AddOperatorFlags(command, clusterclient.ClusterFlags|clusterclient.TokenFlags)}
	command.Flag("url").Usage = "base URLs of the nodes to ask, instead of those in --cluster"
	command.Flags().BoolVar(&f.isJSON, "json", false, "print JSON, one object per line")
	command.MarkFlagsOneRequired("cluster", "url")
	return f
}

// diagnosis is a pointer to a description of both sites from the viewpoint of one.
type diagnosis[T any] interface {
	*T
	FindUnreachableSite() (ids.Site, bool)
	AddPeerView(*T)
	WriteText(io.Writer) error
}

// fetchDiagnosis asks any node. If that node cannot reach the other site, it also asks that site directly.
func fetchDiagnosis[T any, Pointer diagnosis[T]](ctx context.Context, f *clusterclient.OperatorFlags, path string) (*T, error) {
	cluster, err := f.ReadClusterWithToken()
	if err != nil {
		return nil, err
	}
	client, err := clusterclient.NewAdminClient(cluster, cluster.OperatorToken)
	if err != nil {
		return nil, err
	}
	urls := f.GetURLs()
	if len(urls) == 0 {
		urls = interleaveURLs(cluster.GetURLs("a"), cluster.GetURLs("b"))
	}
	result, err := clusterclient.GetFromAnyNode[T](ctx, client, urls, path)
	if err != nil {
		return nil, err
	}
	if site, isFound := Pointer(result).FindUnreachableSite(); isFound && len(f.GetURLs()) == 0 {
		if other, err := clusterclient.GetFromAnyNode[T](ctx, client, cluster.GetURLs(site.String()), path); err == nil {
			Pointer(result).AddPeerView(other)
		}
	}
	return result, nil
}

func printDiagnosis[T any, Pointer diagnosis[T]](ctx context.Context, f *diagnosisFlags, path string, output io.Writer) error {
	result, err := fetchDiagnosis[T, Pointer](ctx, f.OperatorFlags, path)
	if err != nil {
		return err
	}
	if f.isJSON {
		return printJSONLine(output, result)
	}
	return Pointer(result).WriteText(output)
}

// interleaveURLs alternates between the sites, so that a silent site delays the answer only once.
func interleaveURLs(a, b []string) (urls []string) {
	sharedLength := min(len(a), len(b))
	for index := range sharedLength {
		urls = append(urls, a[index], b[index])
	}
	return slices.Concat(urls, a[sharedLength:], b[sharedLength:])
}

func printJSONLine(output io.Writer, value any) error { return json.NewEncoder(output).Encode(value) }

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status --cluster FILE",
		Short: "Show both sites, their nodes, the witness and the backlog",
		Long:  "Shows the state of the cluster and what to do about each problem. Every node serves the same as a web page at /status.",
		Args:  cobra.NoArgs,
	}
	flags := addDiagnosisFlags(command)
	isWatching := command.Flags().Bool("watch", false, "repeat until interrupted")
	interval := command.Flags().Duration("interval", 2*time.Second, "delay between the updates of --watch")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !*isWatching {
			return printDiagnosis[diagnostics.Report](command.Context(), flags, diagnostics.StatusPath, command.OutOrStdout())
		}
		if *interval <= 0 {
			return fmt.Errorf("--interval %s is not positive", *interval)
		}
		return watchStatus(command, flags, *interval)
	}
	return command
}

// watchStatus outlasts an outage of all nodes, but not a refused token.
func watchStatus(command *cobra.Command, flags *diagnosisFlags, interval time.Duration) error {
	ctx, output, separator := command.Context(), command.OutOrStdout(), ""
	if !flags.isJSON {
		separator = "\n"
		if file, isFile := output.(*os.File); isFile {
			if _, err := unix.IoctlGetWinsize(int(file.Fd()), unix.TIOCGWINSZ); err == nil {
				separator = clearScreenSequence
			}
		}
	}
	for ctx.Err() == nil {
		frame := bytes.NewBufferString(separator)
		err := printDiagnosis[diagnostics.Report](ctx, flags, diagnostics.StatusPath, frame)
		switch {
		case clusterclient.IsRefusal(err) || errors.Is(err, clusterclient.ErrNoOperatorToken):
			return err
		case err == nil:
			if _, err := frame.WriteTo(output); err != nil {
				return err
			}
		case ctx.Err() == nil:
			fmt.Fprintln(command.ErrOrStderr(), "serafin:", err)
		}
		_ = clock.Sleep(ctx, interval) // The loop condition checks ctx.
	}
	return nil
}
