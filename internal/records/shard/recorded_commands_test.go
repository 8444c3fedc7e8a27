package shard

import (
	"bufio"
	"compress/gzip"
	"crypto/ed25519"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

// Each file of testdata/version4 has the commands of one group at cluster version 4, from its empty state on. The first
// line is the site's number. Each further line has, in hexadecimal, the digest that release 0.2 computes after a
// command, and that command. Never record the digests again: a replica with another one is quarantined during a
// rolling upgrade. Gate the change by a cluster version instead. See journal/upgrade.md.
func TestRecordedCommandsGiveTheDigestsOfRelease02(t *testing.T) {
	paths, err := filepath.Glob("testdata/version4/*.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) { replayCommands(t, path) })
	}
}

func replayCommands(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	compressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	lines := bufio.NewReader(compressed)

	var site ids.Site
	_, err = fmt.Fscanf(lines, "%d\n", &site)
	require.NoError(t, err)
	p := newKeyedMachine(t, jose.JSONWebKey{KeyID: "simulation", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	p.machine.options.Site, p.machine.header = site, &Header{FormatVersion: formatVersion}
	for lineNumber := 2; ; lineNumber++ {
		if _, err := lines.Peek(1); err == io.EOF {
			return
		}
		var expectedDigest uint64
		var encoded []byte
		_, err := fmt.Fscanf(lines, "%x %x\n", &expectedDigest, &encoded)
		require.NoError(t, err, "line %d", lineNumber)
		command := mustDecode[Command](encoded)
		p.applyCommand(command)
		require.Equal(t, expectedDigest, p.getDigest(), "digest after line %d, which has the command %v", lineNumber, command)
	}
}
