package config_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/cluster/config"
)

var keyFileNames = []string{
	config.SealKeyFileName, config.SealKeysFileName, config.TokenKeysFileName,
	config.AuthorityFileName, config.CertificateFileName, config.KeyFileName, config.APICertificateFileName, config.APIKeyFileName,
}

// FuzzLoadKeyFiles edits one key or certificate file. A process that still starts must publish only public keys, make
// seals that those verify, and have its own certificate.
func FuzzLoadKeyFiles(f *testing.F) {
	for index := range keyFileNames {
		f.Add(uint8(index), uint16(0), uint16(0), "")
		f.Add(uint8(index), uint16(0), uint16(65535), "null")
		for _, offset := range []uint16{20, 80, 140, 190} {
			f.Add(uint8(index), offset, uint16(2), "AA")
		}
	}
	directory := filepath.Join(createCluster(f), "a1")
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset, removedLength uint16, inserted string) {
		path := filepath.Join(directory, keyFileNames[int(fileIndex)%len(keyFileNames)])
		valid, err := os.ReadFile(path)
		require.NoError(t, err)
		defer func() { require.NoError(t, os.WriteFile(path, valid, 0o600)) }()
		start := min(int(offset), len(valid))
		require.NoError(t, os.WriteFile(path, slices.Concat(valid[:start], []byte(inserted), valid[min(start+int(removedLength), len(valid)):]), 0o600))
		process, err := config.LoadProcess(directory)
		if err != nil {
			require.True(t, removedLength > 0 || inserted != "", err)
			return
		}
		for _, key := range slices.Concat(process.TokenKeys.Keys, process.SealKeys.Keys) {
			require.Len(t, key.Key.(ed25519.PublicKey), ed25519.PublicKeySize)
		}
		message := []byte("seal")
		signature := ed25519.Sign(process.SealKey.Key.(ed25519.PrivateKey), message)
		require.True(t, ed25519.Verify(process.SealKeys.Key(process.SealKey.KeyID)[0].Key.(ed25519.PublicKey), message, signature))
		require.NoError(t, process.GetCertificates().Peer.Leaf.VerifyHostname(a1.GetCertificateName()))
	})
}
