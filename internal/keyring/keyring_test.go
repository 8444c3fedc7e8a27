package keyring

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/auth"
	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pki"
	"serafin.example/store/internal/transport/transporttest"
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

func (f *fixture) signChange(change Change) []byte {
	signed, err := SignChange(f.authority.PrivateKey, change)
	require.NoError(f, err)
	return []byte(signed)
}

func TestResultDoesNotDependOnOrder(t *testing.T) {
	f := newFixture(t)
	tokenKey, second, third, absent := newKey(t), newKey(t), newKey(t), newKey(t)
	changes := []Change{
		{Kind: AddTokenKey, Key: new(tokenKey.Public()), Sequence: 1}, {Kind: RetireTokenKey, ID: f.tokenKey.KeyID},
		{Kind: AddTokenKey, Key: new(f.tokenKey.Public())}, {Kind: RevokeToken, ID: rand.Text()},
		{Kind: AddSealKey, Key: &second}, {Kind: ActivateSealKey, ID: second.KeyID, Sequence: 5},
		{Kind: AddSealKey, Key: &third}, {Kind: ActivateSealKey, ID: third.KeyID, Sequence: 7},
		{Kind: ActivateSealKey, ID: absent.KeyID, Sequence: 9},
	}
	digests, random := map[digest]bool{}, mathrand.New(mathrand.NewPCG(1, 2))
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

func TestEitherCopySurvivesDamageToTheOther(t *testing.T) {
	f := newFixture(t)
	for damagedIndex := range 2 {
		directories := []string{t.TempDir(), t.TempDir()}
		ring, first := f.openRing(directories[0], directories[1]), f.signChange(Change{Kind: RevokeToken, ID: rand.Text()})
		require.NoError(t, ring.applyChanges(first))
		require.NoError(t, ring.applyChanges(f.signChange(Change{Kind: RevokeToken, ID: rand.Text()})))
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
	require.NoError(t, ring.applyChanges(f.signChange(Change{Kind: RevokeToken, ID: info.ID})))
	_, err = ring.GetVerifier().VerifyToken(token)
	require.ErrorContains(t, err, "revoked")
	require.Error(t, ring.storeChanges())
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, ring.storeChanges())
	require.Equal(t, 1, f.openRing(dataDirectory, absentDirectory).GetChangeCount())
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
	require.NoError(t, startExchanger(ids.SiteA, f.newRing()).applyChanges(f.signChange(Change{Kind: AddSealKey, Key: &key})))
	outdated := startExchanger(ids.SiteB, f.newRing())
	require.Equal(t, key.KeyID, outdated.SelectKey(key.KeyID).GetKeyID())
	require.Equal(t, f.sealKey.KeyID, outdated.GetKeyID())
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
	valid := f.signChange(Change{Kind: RevokeToken, ID: rand.Text()})
	fuzzer.Add(valid)
	fuzzer.Add(valid[:len(valid)-2])
	fuzzer.Add(newFixture(fuzzer).signChange(Change{Kind: RevokeToken, ID: rand.Text()}))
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
				encoded = append(append(encoded, f.signChange(Change{Kind: RevokeToken, ID: rand.Text()})...), '\n')
			}
			require.NoError(b, f.openRing(dataDirectory, configDirectory).applyChanges(encoded))
			for b.Loop() {
				f.openRing(dataDirectory, configDirectory)
			}
			b.ReportMetric(float64(len(encoded)), "file-bytes")
		})
	}
}
