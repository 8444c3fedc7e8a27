package keyring

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/keychange"
	"serafin.example/store/internal/net/pki"
	"serafin.example/store/internal/net/transport/transporttest"
)

type fixture struct {
	testing.TB
	authority         tls.Certificate
	tokenKey, sealKey jose.JSONWebKey
}

func newFixture(tb testing.TB) *fixture {
	authority, err := pki.NewAuthority()
	require.NoError(tb, err)
	return &fixture{TB: tb, authority: authority, tokenKey: newKey(tb), sealKey: newKey(tb)}
}

func newKey(tb testing.TB) jose.JSONWebKey {
	key, err := auth.NewSigningKey()
	require.NoError(tb, err)
	return key
}

func (f *fixture) openRing(dataDirectory, configDirectory string) *Ring {
	ring, err := Open(Options{
		InitialKeys:  InitialKeys{newKeySet([]jose.JSONWebKey{f.tokenKey.Public()}), newKeySet([]jose.JSONWebKey{f.sealKey.Public()}), f.sealKey},
		AuthorityPEM: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: f.authority.Certificate[0]}), DataDirectory: dataDirectory, ConfigDirectory: configDirectory,
	})
	require.NoError(f, err)
	return ring
}

func (f *fixture) newRing() *Ring { return f.openRing(f.TempDir(), f.TempDir()) }

func (f *fixture) signChange(change keychange.Change) []byte {
	signed, err := keychange.SignChange(f.authority.PrivateKey, change)
	require.NoError(f, err)
	return []byte(signed)
}

func TestResultDoesNotDependOnOrder(t *testing.T) {
	f := newFixture(t)
	tokenKey, second, third, absent := newKey(t), newKey(t), newKey(t), newKey(t)
	changes := []keychange.Change{
		{Kind: keychange.AddTokenKey, Key: new(tokenKey.Public()), Sequence: 1}, {Kind: keychange.RetireTokenKey, ID: f.tokenKey.KeyID},
		{Kind: keychange.AddTokenKey, Key: new(f.tokenKey.Public())}, {Kind: keychange.RevokeToken, ID: rand.Text()},
		{Kind: keychange.AddSealKey, Key: &second}, {Kind: keychange.ActivateSealKey, ID: second.KeyID, Sequence: 5},
		{Kind: keychange.AddSealKey, Key: &third}, {Kind: keychange.ActivateSealKey, ID: third.KeyID, Sequence: 7},
		{Kind: keychange.ActivateSealKey, ID: absent.KeyID, Sequence: 9},
	}
	digests, random := map[keychange.Digest]bool{}, mathrand.New(mathrand.NewPCG(1, 2))
	for range 5 {
		ring := f.newRing()
		// Each change is applied twice, with different signatures.
		for _, index := range random.Perm(2 * len(changes)) {
			require.NoError(t, ring.applyChanges(f.signChange(changes[index/2])))
		}
		current := ring.current.Load()
		digests[current.digest] = true
		require.Equal(t, len(changes), ring.GetChangeCount())
		require.Equal(t, []string{tokenKey.KeyID}, listKeyIDs(current.tokenKeys))
		require.Equal(t, []string{tokenKey.KeyID, third.KeyID}, []string{current.newestTokenKeyID, current.sealer.GetKeyID()})
		require.ElementsMatch(t, []string{f.sealKey.KeyID, second.KeyID, third.KeyID}, listKeyIDs(ring.GetSealKeys()))
		require.NotNil(t, current.sealer.SelectKey(f.sealKey.KeyID))
	}
	require.Len(t, digests, 1)
}

func TestRetirementCoversEarlierKeysInAnyOrder(t *testing.T) {
	f, earlier, kept, repeated, later := newFixture(t), newKey(t), newKey(t), newKey(t), newKey(t)
	changes := []keychange.Change{
		{Key: new(earlier.Public()), Sequence: 1}, {Key: new(repeated.Public()), Sequence: 2},
		{Key: new(kept.Public()), Sequence: 3, RetiresEarlierKeys: true},
		{Key: new(repeated.Public()), Sequence: 4}, {Key: new(later.Public()), Sequence: 5},
		// An outdated operator directory sends this one.
		{Key: new(earlier.Public()), Sequence: 1, RetiresEarlierKeys: true},
	}
	random := mathrand.New(mathrand.NewPCG(1, 2))
	for range 10 {
		ring := f.newRing()
		for _, index := range random.Perm(len(changes)) {
			changes[index].Kind = keychange.AddTokenKey
			require.NoError(t, ring.applyChanges(f.signChange(changes[index])))
		}
		require.ElementsMatch(t, []string{kept.KeyID, repeated.KeyID, later.KeyID}, listKeyIDs(ring.current.Load().tokenKeys))
	}
}

func TestEitherCopySurvivesDamageToTheOther(t *testing.T) {
	f := newFixture(t)
	for damagedIndex := range 2 {
		directories := []string{t.TempDir(), t.TempDir()}
		ring, first := f.openRing(directories[0], directories[1]), f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()})
		require.NoError(t, ring.applyChanges(first))
		require.NoError(t, ring.applyChanges(f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()})))
		require.NoError(t, ring.storeChanges())
		require.NoError(t, os.WriteFile(filepath.Join(directories[damagedIndex], FileName), append(first, "\ndamaged"...), 0o600))
		require.Equal(t, 2, f.openRing(directories[0], directories[1]).GetChangeCount())
	}
}

func TestRevocationAppliesAlthoughTheWriteFails(t *testing.T) {
	f := newFixture(t)
	dataDirectory, absentDirectory := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "absent")
	ring := f.openRing(dataDirectory, absentDirectory)
	token, err := auth.IssueToken(f.tokenKey, auth.Claims{IsOperator: true, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	info, err := auth.InspectToken(token)
	require.NoError(t, err)
	require.NoError(t, ring.applyChanges(f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: info.ID})))
	_, err = ring.GetVerifier().VerifyToken(token)
	require.ErrorContains(t, err, "revoked")
	require.Error(t, ring.storeChanges())
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, ring.storeChanges())
	require.Equal(t, 1, f.openRing(dataDirectory, absentDirectory).GetChangeCount())
}

func TestOnlySealKeysWaitForAHungWrite(t *testing.T) {
	f, sealKey := newFixture(t), newKey(t)
	ring := f.newRing()
	exchanger := &Exchanger{Ring: ring}
	token, err := auth.IssueToken(f.tokenKey, auth.Claims{IsOperator: true, ExpiresAt: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	info, err := auth.InspectToken(token)
	require.NoError(t, err)

	ring.storeMutex.Lock() // As a write that does not return holds it.
	for _, change := range []keychange.Change{{Kind: keychange.AddSealKey, Key: &sealKey}, {Kind: keychange.ActivateSealKey, ID: sealKey.KeyID, Sequence: 1}, {Kind: keychange.RevokeToken, ID: info.ID}} {
		require.NoError(t, ring.applyChanges(f.signChange(change)))
	}
	_, err = ring.GetVerifier().VerifyToken(token)
	require.ErrorContains(t, err, "revoked")
	require.NoFileExists(t, filepath.Join(ring.options.DataDirectory, FileName))
	require.Equal(t, f.sealKey.KeyID, exchanger.GetKeyID())

	ring.storeMutex.Unlock()
	require.NoError(t, ring.storeChanges())
	require.Equal(t, sealKey.KeyID, exchanger.GetKeyID())
}

func TestOnlyTheAuthorityIsTrusted(t *testing.T) {
	f, foreign, node := newFixture(t), newFixture(t), ids.NewNodeID(ids.SiteA, 1)
	roots := x509.NewCertPool()
	roots.AddCert(f.authority.Leaf)
	for issuer, isTrusted := range map[*fixture]bool{f: true, foreign: false} {
		token, err := auth.IssueAuthorityToken(issuer.authority.PrivateKey, time.Now().Add(time.Hour))
		require.NoError(t, err)
		identity, err := f.newRing().GetVerifier().VerifyToken(token)
		require.Equal(t, []bool{isTrusted, isTrusted}, []bool{err == nil, identity.IsAuthority})

		certificate, err := pki.IssueCertificate(issuer.authority, node.GetCertificateName())
		require.NoError(t, err)
		_, err = keychange.EncryptChange("change", &keychange.Summary{Node: node, Certificate: certificate.Certificate[0]}, roots)
		require.Equal(t, isTrusted, err == nil)
		_, err = keychange.EncryptChange("change", &keychange.Summary{Node: node + 1, Certificate: certificate.Certificate[0]}, roots)
		require.Error(t, err)
	}
}

func TestReplicaFetchesAMissingSealKey(t *testing.T) {
	f, network, key := newFixture(t), transporttest.NewNetwork(t), newKey(t)
	startExchanger := func(site ids.Site, ring *Ring) *Exchanger {
		// No node counts as up, so there are no regular exchanges.
		exchanger := StartExchanger(ring, ExchangeOptions{
			Transport: network.StartTransport(ids.NewNodeID(site, 1)), GetNodes: func(site ids.Site) []ids.NodeID { return []ids.NodeID{ids.NewNodeID(site, 1)} },
			IsUp: func(ids.NodeID) bool { return false }, IsPeerSiteGone: func() bool { return false },
		})
		t.Cleanup(exchanger.Close)
		return exchanger
	}
	require.NoError(t, startExchanger(ids.SiteA, f.newRing()).applyChanges(f.signChange(keychange.Change{Kind: keychange.AddSealKey, Key: &key})))
	outdated := startExchanger(ids.SiteB, f.newRing())
	require.Equal(t, key.KeyID, outdated.SelectKey(key.KeyID).GetKeyID())
	require.Equal(t, f.sealKey.KeyID, outdated.GetKeyID())
}

func TestLostSealKeyIsAwaitedUntilItArrivesOrTheNodeStops(t *testing.T) {
	f, key := newFixture(t), newKey(t)
	ring, change := f.newRing(), f.signChange(keychange.Change{Kind: keychange.AddSealKey, Key: &key})
	synctest.Test(t, func(t *testing.T) {
		stopping, fatalErrors, sealers := make(chan struct{}), make(chan error, 1), make(chan *envelope.Sealer, 1)
		exchanger := &Exchanger{Ring: ring, options: ExchangeOptions{Stopping: stopping, OnFatal: func(err error) { fatalErrors <- err }}}
		require.False(t, exchanger.RequestKey(key.KeyID))
		go func() { sealers <- exchanger.SelectKey(key.KeyID) }()
		time.Sleep(time.Hour)
		require.Empty(t, sealers)
		require.NoError(t, errors.Join(ring.applyChanges(change), ring.storeChanges()))
		require.Equal(t, key.KeyID, (<-sealers).GetKeyID())

		close(stopping)
		require.Nil(t, exchanger.SelectKey("unknown"))
		require.ErrorContains(t, <-fatalErrors, `"unknown"`)
	})
}

func TestPartnersConnectAllLiveNodes(t *testing.T) {
	var nodes []ids.NodeID
	for _, number := range []uint16{1, 2, 4, 7, 8} {
		nodes = append(nodes, ids.NewNodeID(ids.SiteA, number))
	}
	isUp := func(node ids.NodeID) bool { return node.GetNumber() != 4 }
	var visited []string
	for node := nodes[0]; !slices.Contains(visited, node.String()); node = choosePartner(node, nodes, isUp) {
		visited = append(visited, node.String())
	}
	require.Equal(t, []string{"a1", "a2", "a7", "a8"}, visited)
	require.Equal(t, nodes[0], choosePartner(ids.NewNodeID(ids.SiteB, 9), nodes, isUp))
	require.Zero(t, choosePartner(nodes[0], nodes[:1], isUp))
}

func FuzzApplyChanges(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	valid := f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()})
	fuzzer.Add(valid)
	fuzzer.Add(valid[:len(valid)-2])
	fuzzer.Add(newFixture(fuzzer).signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()}))
	fuzzer.Add([]byte("e30..\n" + strings.Repeat(".", 9)))
	ring := f.newRing()
	require.NoError(fuzzer, ring.applyChanges(valid))
	fuzzer.Fuzz(func(t *testing.T, encoded []byte) {
		_ = ring.applyChanges(encoded)
		require.Equal(t, 1, ring.GetChangeCount())
	})
}

func BenchmarkOpen(b *testing.B) {
	for _, changeCount := range []int{100, maxRevokedTokenCount} {
		b.Run(fmt.Sprint(changeCount), func(b *testing.B) {
			f, dataDirectory, configDirectory := newFixture(b), b.TempDir(), b.TempDir()
			var encoded []byte
			for range changeCount {
				encoded = append(append(encoded, f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()})...), '\n')
			}
			ring := f.openRing(dataDirectory, configDirectory)
			require.NoError(b, ring.applyChanges(encoded))
			require.NoError(b, ring.storeChanges())
			for b.Loop() {
				f.openRing(dataDirectory, configDirectory)
			}
			b.ReportMetric(float64(len(encoded)), "file-bytes")
		})
	}
}

func TestChangeDigestDistinguishesSetsOfEqualSize(t *testing.T) {
	f := newFixture(t)
	left, right := f.newRing(), f.newRing()
	first, second := f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()}), f.signChange(keychange.Change{Kind: keychange.RevokeToken, ID: rand.Text()})
	require.NoError(t, left.applyChanges(first))
	require.NoError(t, right.applyChanges(second))
	require.NotEqual(t, left.GetChangeDigest(), right.GetChangeDigest())
	require.NoError(t, left.applyChanges(second))
	require.NoError(t, right.applyChanges(first))
	require.Equal(t, left.GetChangeDigest(), right.GetChangeDigest())
}
