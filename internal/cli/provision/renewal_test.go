package provision

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/cluster/config"
	"serafin.example/store/internal/net/pki"
)

const year = 365 * 24 * time.Hour

var apiHosts = []string{"store.example", "192.0.2.2", "2001:db8::3", "b1.example", "b2.example", "b3.example"}

func openOperator(t *testing.T, clusterDirectory string) *Operator {
	operator, err := OpenOperator(filepath.Join(clusterDirectory, OperatorDirectoryName))
	require.NoError(t, err)
	return operator
}

func writeExternalCertificate(t *testing.T, names ...string) (certificatePath, keyPath string) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	certificate, err := pki.IssueCertificate(authority, names...)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, writeKeyPair(directory, "certificate", "key", certificate))
	return filepath.Join(directory, "certificate"), filepath.Join(directory, "key")
}

func TestRenewedCertificatesOutliveTheFirstAuthority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, process, oldFile := createAndLoad(t, newOptions(t, machineList))
		getCredentials := process.NewDialOptions(nil, nil).GetCredentials
		oldPeer, oldRoots := getCredentials()
		verifyPeer := func(certificate tls.Certificate, roots *x509.CertPool) error {
			_, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: process.Self.GetCertificateName(), Roots: roots})
			return err
		}
		time.Sleep(9 * year)
		_, err := openOperator(t, directory).RenewCertificates(directory)
		require.NoError(t, err)
		go process.WatchCertificates(t.Context())
		time.Sleep(2 * config.CertificateReloadInterval)

		newPeer, newRoots := getCredentials()
		require.NoError(t, verifyPeer(oldPeer, newRoots))
		require.NoError(t, verifyPeer(newPeer, oldRoots))
		requireTrustedAPI(t, process, oldFile)

		later := time.Now().Add(2 * year)
		_, err = newPeer.Leaf.Verify(x509.VerifyOptions{Roots: newRoots, CurrentTime: later})
		require.NoError(t, err)
		client, err := openOperator(t, directory).ClusterFile.NewTLSConfig()
		require.NoError(t, err)
		served, err := process.APITLS.GetCertificate(nil)
		require.NoError(t, err)
		_, err = served.Leaf.Verify(x509.VerifyOptions{DNSName: "store.example", Roots: client.RootCAs, CurrentTime: later})
		require.NoError(t, err)
	})
}

func TestHalfCopiedRenewalKeepsThePreviousCertificates(t *testing.T) {
	directory, process, _ := createAndLoad(t, newOptions(t, machineList))
	output, previous := t.TempDir(), process.GetCertificates().Peer.Leaf
	_, err := openOperator(t, directory).RenewCertificates(output)
	require.NoError(t, err)
	for _, fileName := range []string{config.CertificateFileName, config.KeyFileName} {
		require.NoError(t, os.Rename(filepath.Join(output, "a1", fileName), filepath.Join(process.Directory, fileName)))
		process.ReloadCertificates()
		isComplete := fileName == config.KeyFileName
		require.Equal(t, isComplete, process.GetCertificates().ReloadError == "")
		require.Equal(t, isComplete, !previous.Equal(process.GetCertificates().Peer.Leaf))
	}
}

func TestRenewalOfSuppliedAPICertificate(t *testing.T) {
	options := newOptions(t, machineList)
	options.APICertificatePath, options.APIKeyPath = writeExternalCertificate(t, apiHosts...)
	directory, process, _ := createAndLoad(t, options)
	first := process.GetCertificates().API.Leaf
	renewCertificates := func(certificatePath, keyPath string) error {
		operator := openOperator(t, directory)
		require.NoError(t, operator.UseAPICertificate(certificatePath, keyPath))
		_, err := operator.RenewCertificates(directory)
		return err
	}
	require.NoError(t, renewCertificates("", ""))
	require.ErrorContains(t, renewCertificates(writeExternalCertificate(t, apiHosts[:5]...)), "does not cover the URL of node b3")
	process.ReloadCertificates()
	require.True(t, first.Equal(process.GetCertificates().API.Leaf))

	require.NoError(t, renewCertificates(writeExternalCertificate(t, apiHosts...)))
	operator := openOperator(t, directory)
	requireTrustedAPI(t, process, operator.ClusterFile)
	process.ReloadCertificates()
	require.False(t, first.Equal(process.GetCertificates().API.Leaf))
	requireTrustedAPI(t, process, operator.ClusterFile)

	_, err := operator.PlanNode(ids.NewNodeID(ids.SiteA, 4), Machine{Host: "192.0.2.4"}, process.Nodes)
	require.ErrorContains(t, err, "--api-certificate")
}
