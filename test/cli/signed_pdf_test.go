package cli_test

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/digitorus/pdf"
	"github.com/digitorus/pdfsign/sign"
	"github.com/digitorus/pdfsign/verify"
	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
	"serafin.example/store/internal/demo"
	"serafin.example/store/test/testcluster"
)

// signedPDF holds an original of about 400 KB, followed by its version after each signature.
type signedPDF struct {
	versions [][]byte
	// marker is a line of the original.
	marker string
}

func newSignedPDF(t *testing.T, signatureCount int) signedPDF {
	lines := make([]string, 12_000)
	for index := range lines {
		lines[index] = rand.Text()
	}
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: "Signer"}, NotAfter: time.Now().Add(time.Hour)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)

	document := signedPDF{versions: [][]byte{demo.BuildPDF(lines...)}, marker: lines[0]}
	for index := range signatureCount {
		input, output := bytes.NewReader(document.versions[index]), &bytes.Buffer{}
		parsed, err := pdf.NewReader(input, input.Size())
		require.NoError(t, err)
		require.NoError(t, sign.Sign(input, output, parsed, input.Size(), sign.SignData{
			Signature: sign.SignDataSignature{CertType: sign.ApprovalSignature}, Signer: key, Certificate: certificate, DigestAlgorithm: crypto.SHA256,
		}))
		document.versions = append(document.versions, output.Bytes())
	}
	return document
}

// checkStoredOnce fails if a node's packs hold the original more than once. A site keeps only appended bytes if it has received only those.
func (d signedPDF) checkStoredOnce(t *testing.T, cluster *testcluster.Cluster) error {
	totalCount := 0
	for _, node := range cluster.File.Nodes {
		paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "files", "log", "*", "*.pack"))
		require.NoError(t, err)
		copyCount := 0
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			copyCount += bytes.Count(content, []byte(d.marker))
		}
		if totalCount += copyCount; copyCount > 1 {
			return fmt.Errorf("node %s has %d copies of the original", node.Name, copyCount)
		}
	}
	require.Positive(t, totalCount)
	return nil
}

func (d signedPDF) requireValidSignatures(t *testing.T, api *client.Client) {
	var downloaded bytes.Buffer
	size, err := api.DownloadFile(t.Context(), client.NewFile("", d.versions[len(d.versions)-1]).SHA256, &downloaded)
	require.NoError(t, err)
	result, err := verify.Verify(bytes.NewReader(downloaded.Bytes()), size)
	require.NoError(t, err)
	require.Len(t, result.Signers, len(d.versions)-1)
	for _, signer := range result.Signers {
		require.True(t, signer.ValidSignature)
	}
}

// testSignedPDF and testWholeSignedPDF try several envelopes, because a search for the base has a timeout.
func testSignedPDF(t *testing.T, w *workspace) {
	target, err := url.Parse(w.cluster.GetNode("a2").URL)
	require.NoError(t, err)
	var sentBytes atomic.Int64
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		sentBytes.Add(request.ContentLength)
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	defer proxy.Close()

	remote := w.withEnvironment("SERAFIN_TOKEN=" + w.cluster.File.Tokens[testcluster.Tenant])
	w.cluster.WaitUntil("the command sends only the signatures", func() error {
		document := newSignedPDF(t, 3)
		w.writeFile("lease.pdf", string(document.versions[0]))
		id := w.sendEnvelope("--signer", "alan@example.com", "--signer", "grace@example.com")
		for index, flags := range [][]string{{"--replaces", "lease.pdf"}, nil, {"--replaces", client.NewFile("", document.versions[2]).SHA256.String()}} {
			w.writeFile("signed.pdf", string(document.versions[index+1]))
			sentBytes.Store(0)
			remote.runText(append([]string{"sign", id, fmt.Sprint("p", index+1), "--file", "signed.pdf", "--url", proxy.URL}, flags...)...)
			const maxFramingSize = 1000
			if signatureSize := len(document.versions[index+1]) - len(document.versions[index]); sentBytes.Load() > int64(signatureSize+maxFramingSize) {
				return fmt.Errorf("with flags %q the command sent %d bytes for a signature of %d", flags, sentBytes.Load(), signatureSize)
			}
		}
		document.requireValidSignatures(t, w.cluster.NewSiteClient("b"))
		return document.checkStoredOnce(t, w.cluster)
	})
}

func testWholeSignedPDF(t *testing.T, w *workspace) {
	api, err := client.New(client.Options{
		Sites: []client.Site{{Name: "b", URLs: []string{w.cluster.GetNode("b1").URL}}}, Token: w.cluster.File.Tokens[testcluster.Tenant], BaseCacheSize: -1,
	})
	require.NoError(t, err)
	defer api.CloseIdleConnections()
	w.cluster.WaitUntil("the store detects the prefixes", func() error {
		document := newSignedPDF(t, 2)
		w.writeFile("lease.pdf", string(document.versions[0]))
		id := w.sendEnvelope("--signer", "alan@example.com")
		for index, version := range document.versions[1:] {
			files := []client.File{client.NewFile(fmt.Sprintf("signed-%d.pdf", index), version)}
			_, err := api.ApplyAction(t.Context(), id, client.ActionRequest{Type: client.StepSign, PartyID: fmt.Sprint("p", index+1), Files: files})
			require.NoError(t, err)
		}
		document.requireValidSignatures(t, w.cluster.NewSiteClient("a"))
		return document.checkStoredOnce(t, w.cluster)
	})
}
