package features_test

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/test/prerequisite"
	"serafin.example/store/test/testcluster"
)

func TestPythonExampleSealsEverySignatureThroughSiteFailure(t *testing.T) {
	const signerCount = 10
	python := prerequisite.FindTool(t, "python3")
	f := startFixture(t, testcluster.Options{})
	outputPath := filepath.Join(t.TempDir(), "sealed.pdf")
	// The flags -I and -S hide everything but the standard library.
	command := exec.CommandContext(t.Context(), python, "-I", "-S", "../../examples/parallel_signers.py", filepath.Join(f.Directory, clusterfile.Name), outputPath)
	var errorOutput bytes.Buffer
	command.Stderr = &errorOutput
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())

	var lines []string
	for scanner := bufio.NewScanner(output); scanner.Scan(); {
		// The first line names the envelope, and the second is the first signature.
		if lines = append(lines, scanner.Text()); len(lines) == 2 {
			f.ApplyFaults("kill a")
		}
	}
	require.NoError(t, command.Wait(), "%s\n%s", strings.Join(lines, "\n"), &errorOutput)

	record := f.getVerifiedRecord(t, f.b, strings.TrimPrefix(lines[0], "envelope "))
	require.Equal(t, client.StatusCompleted, record.Status)
	require.Len(t, record.Steps, signerCount+2)
	require.Equal(t, []string{"a", "b"}, []string{record.Steps[0].Site, record.Steps[signerCount].Site}, "the sites of the create and the last signature")
	sealed, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	for _, step := range record.Steps {
		file := step.Files[0]
		require.LessOrEqual(t, int(file.Size), len(sealed))
		require.Equal(t, file.SHA256, client.NewFile("", sealed[:file.Size]).SHA256, "the file of step %d is a prefix of the sealed file", step.Version)
	}
	require.EqualValues(t, len(sealed), record.Steps[signerCount+1].Files[0].Size)
	for number := 1; number <= signerCount; number++ {
		require.Equal(t, 1, bytes.Count(sealed, fmt.Appendf(nil, "(Signed by p%d)", number)))
	}
}
