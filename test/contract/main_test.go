// Package contract_test checks the public contract from outside: it runs the serafin program, speaks
// raw HTTP and imports neither the server's packages nor the Go client.
package contract_test

import (
	"context"
	"os"
	"os/exec"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/test/testcluster"
)

func TestMain(m *testing.M) { testcluster.Main(m) }

// clusterTest is a subtest that shares a cluster with others. Its function name is the subtest's name.
type clusterTest func(*testing.T, *cluster)

func getTestName(test clusterTest) string {
	_, name, _ := strings.Cut(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name(), "_test.test")
	return name
}

func (c *cluster) runSerially(t *testing.T, tests ...clusterTest) {
	for _, test := range tests {
		t.Run(getTestName(test), func(t *testing.T) { test(t, c) })
	}
}

func (c *cluster) runInParallel(t *testing.T, tests ...clusterTest) {
	for _, test := range tests {
		t.Run(getTestName(test), func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}

// TestAPI covers everything that needs no fault.
func TestAPI(t *testing.T) {
	startCluster(t, t.TempDir(), "--base-port", "0", "--rtt", "4ms").runAPITests(t)
}

func (c *cluster) runAPITests(t *testing.T) {
	// These measure or exhaust a resource of the whole cluster.
	c.runSerially(t, testStatus, testLargestFile, testOverload)
	c.runInParallel(t,
		testStalledRequests, testSlowUpload, testPublicRoutes, testAuthentication, testTenancy, testUnknownResources, testFreshReads, testSessionReads, testRecordsInReceipts,
		testFileUpload, testFileRanges, testInvalidFiles,
		testRecord, testCanonicalJSON, testSigningOrder, testTerminalStates, testExpectedVersion, testConcurrentActions,
		testInvalidCreates, testInvalidActions, testMultipart, testInvalidMultipart, testPurge,
		testCreateKeys, testActionKeys, testKeyLength, testConcurrentRepeats,
		testBulkSend, testInvalidBulkSends, testInterruptedBulkSend,
		testBodyLimits, testPartyLimit, testFileCountLimit, testMetadataLimits, testStepLimit, testBulkLimits,
	)
}

func TestDemo(t *testing.T) {
	testcluster.ReserveSlots(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	temporaryDirectory := t.TempDir()
	command := exec.CommandContext(ctx, testcluster.GetExecutable(t), "demo")
	command.Dir = temporaryDirectory
	command.Env = append(os.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "seal")
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries, "the demo must remove its data")
}
