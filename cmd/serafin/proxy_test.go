package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/cluster/membership/nodeapi"
	"serafin.example/store/internal/cluster/sitemap"
	"serafin.example/store/internal/domain/keychange"
)

// startUnchangingNodes returns an operator directory whose nodes answer each GET with their initial state. They
// pass every other request to serveWrite, with the function that answers like a GET.
func startUnchangingNodes(t *testing.T, serveWrite func(http.ResponseWriter, *http.Request, http.HandlerFunc)) string {
	directory := createOperatorDirectory(t, "")
	file, err := clusterfile.Read(filepath.Join(directory, clusterfile.Name))
	require.NoError(t, err)
	for index, node := range file.Nodes {
		process, err := config.LoadProcess(filepath.Join(directory, "..", node.Name))
		require.NoError(t, err)
		site := nodeapi.SiteNodes{}
		keys := keychange.Summary{Node: process.Self, TokenKeyIDs: []string{process.TokenKeys.Keys[0].KeyID}, Certificate: process.GetCertificates().Peer.Certificate[0]}
		keys.TokenKeyIDs = append(keys.TokenKeyIDs, "earlier")
		for _, member := range process.Nodes {
			if keys.Members = append(keys.Members, member.ID); member.ID.GetSite() == ids.SiteA {
				site.Nodes = append(site.Nodes, nodeapi.NodeStatus{Member: sitemap.Member{Node: member, State: sitemap.StateActive}})
			} else {
				site.PeerNodes = append(site.PeerNodes, member)
			}
		}
		site.Nodes[0].State = sitemap.StateDecommissioning
		serveRead := func(writer http.ResponseWriter, request *http.Request) {
			body, isKnown := map[string]any{keychange.Path: keys, nodeapi.Path: site}[request.URL.Path]
			if !isKnown {
				body = struct{}{}
			}
			_ = json.NewEncoder(writer).Encode(body)
		}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.Method == http.MethodGet {
				serveRead(writer, request)
			} else {
				serveWrite(writer, request, serveRead)
			}
		}))
		t.Cleanup(server.Close)
		file.Nodes[index].URL = server.URL
	}
	require.NoError(t, file.Write(filepath.Join(directory, clusterfile.Name)))
	return directory
}

func runOperatorCommand(ctx context.Context, directory, commandLine string) error {
	arguments := strings.Fields(commandLine)
	if slices.Contains([]string{"token", "keys", "node"}, arguments[0]) {
		arguments = append(arguments, "--dir", directory)
	} else {
		arguments = append(arguments, "--cluster", filepath.Join(directory, clusterfile.Name))
	}
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(arguments)
	return root.ExecuteContext(ctx)
}

func TestNoCommandReportsAWriteThatReachedNoNode(t *testing.T) {
	// A command that has sent this many writes is retrying.
	const maxWriteCount = 8
	for _, commandLine := range []string{
		"token revoke " + strings.Repeat("A", 26), "keys rotate-token-key", "keys retire-token-keys", "keys rotate-seal-key",
		"node add a 127.0.0.9", "node decommission a2", "node decommission a2 --confirm-data-loss", "node decommission a1 --cancel",
		"site drain a", "site resume a", "site fence a", "site recover a", "site accept-lost-files a", "site acknowledge-loss a",
		"site declare-destroyed a --confirm-data-loss", "fork resolve e1 purged", "witness confirm-disk",
	} {
		for _, status := range []int{http.StatusMovedPermanently, http.StatusFound, http.StatusSeeOther, http.StatusOK} {
			t.Run(fmt.Sprint(commandLine, " ", status), func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
				defer cancel()
				var writeCount atomic.Int32
				directory := startUnchangingNodes(t, func(writer http.ResponseWriter, request *http.Request, serveRead http.HandlerFunc) {
					if writeCount.Add(1) == maxWriteCount && strings.HasPrefix(request.URL.Path, nodeapi.Path) {
						cancel()
					}
					if status == http.StatusOK {
						serveRead(writer, request)
					} else {
						http.Redirect(writer, request, request.URL.Path, status)
					}
				})
				before, err := os.ReadFile(filepath.Join(directory, clusterfile.Name))
				require.NoError(t, err)
				err = runOperatorCommand(ctx, directory, commandLine)
				require.Error(t, err)
				require.Positive(t, writeCount.Load(), err)
				if status != http.StatusOK {
					require.ErrorContains(t, err, "was redirected")
				}
				after, err := os.ReadFile(filepath.Join(directory, clusterfile.Name))
				require.NoError(t, err)
				require.Equal(t, string(before), string(after), "the tokens or nodes have changed")
			})
		}
	}
}

func TestRedirectThatKeepsTheMethodIsFollowed(t *testing.T) {
	directory := startUnchangingNodes(t, func(writer http.ResponseWriter, request *http.Request, _ http.HandlerFunc) {
		if request.URL.RawQuery == "" {
			http.Redirect(writer, request, request.URL.Path+"?moved", http.StatusPermanentRedirect)
		} else {
			_, _ = io.Copy(writer, request.Body)
		}
	})
	require.NoError(t, runOperatorCommand(t.Context(), directory, "fork resolve e1 purged"))
}
