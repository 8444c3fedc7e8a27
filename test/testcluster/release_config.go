package testcluster

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/cli/provision"
	"serafin.example/store/internal/domain/auth"
)

// InitializeRelease lets executable, an earlier release that supports version, write the configuration into options.Directory.
// It applies options.NodesPerSite only to site a. Node n of that site is in rack n modulo 3.
func InitializeRelease(t *testing.T, executable string, version clusterversion.Version, shardCount int, options *Options) {
	// The cluster replaces these addresses with the ports that it reserves.
	var machines strings.Builder
	for index, site := range append(slices.Repeat([]string{"a"}, max(options.NodesPerSite, 3)), "b", "b", "b") {
		fmt.Fprintf(&machines, "%s 127.0.0.%d rack=%[1]s%[3]d\n", site, index+1, (index+1)%3)
	}
	machines.WriteString("witness 127.0.0.100\n")
	options.NodesPerSite = 0 // The configuration decides.
	machinesPath := filepath.Join(t.TempDir(), "machines")
	require.NoError(t, os.WriteFile(machinesPath, []byte(machines.String()), 0o600))
	output, err := exec.CommandContext(t.Context(), executable, "init", "--machines", machinesPath,
		"--dir", filepath.Join(options.Directory, "config"), "--shards", strconv.Itoa(shardCount), "--tenant", "demo,other").CombinedOutput()
	require.NoError(t, err, "%s", output)
	if version >= clusterversion.ExtendedRules {
		issuePurgingTokens(t, filepath.Join(options.Directory, "config", "operator"))
	}
}

// issuePurgingTokens replaces the first tokens of release 0.3, which lack the scope purge that the workload needs.
func issuePurgingTokens(t *testing.T, operatorDirectory string) {
	path := filepath.Join(operatorDirectory, clusterfile.Name)
	file, err := clusterfile.Read(path)
	require.NoError(t, err)
	for tenant := range file.Tokens {
		file.Tokens[tenant], err = provision.IssueToken(operatorDirectory, auth.Claims{TenantName: tenant, Scopes: auth.AllScopes}, 24*time.Hour)
		require.NoError(t, err)
	}
	require.NoError(t, file.Write(path))
}
