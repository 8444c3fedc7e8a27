package crosssite

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

const (
	detach       = MarkerKind_MARKER_KIND_DETACH
	resync       = MarkerKind_MARKER_KIND_RESYNC
	takeover     = MarkerKind_MARKER_KIND_TAKEOVER
	transferOwn  = MarkerKind_MARKER_KIND_TRANSFER_OWN
	transferBack = MarkerKind_MARKER_KIND_TRANSFER_BACK
)

// testSite is a State with the entries of its log that the peer has not ingested. A step is a nil marker.
type testSite struct {
	*State
	t         *testing.T
	peer      *testSite
	unshipped []*Marker
}

func newSites(t *testing.T) (a, b *testSite) {
	a, b = &testSite{State: &State{Site: uint32(ids.SiteA)}, t: t}, &testSite{State: &State{Site: uint32(ids.SiteB)}, t: t}
	a.peer, b.peer = b, a
	return a, b
}

func (s *testSite) appendStep() StepLocation {
	s.unshipped = append(s.unshipped, nil)
	return StepLocation{Site: s.getSelf(), Position: s.AppendEntry(), IsBacklog: s.IsDetached}
}

func (s *testSite) createEnvelope() (Birth, StepLocation) {
	step := s.appendStep()
	return Birth{Origin: step.Site, Position: step.Position}, step
}

func (s *testSite) mustAppendMarker(kind MarkerKind) {
	s.t.Helper()
	require.True(s.t, s.CanAppendMarker(kind), "precondition of %s", kind)
	s.unshipped = append(s.unshipped, s.AppendMarker(kind))
}

func (s *testSite) takeOver() {
	s.t.Helper()
	s.mustAppendMarker(detach)
	s.CommitGrant(s.DetachNumber, true)
	s.mustAppendMarker(takeover)
}

// shipLog makes the peer ingest all unshipped entries, and commits the confirmation.
func (s *testSite) shipLog() (effects []IngestEffect) {
	for _, marker := range s.unshipped {
		effect := s.peer.IngestEntry(marker)
		if effect.AppendedDetach != nil {
			s.peer.unshipped = append(s.peer.unshipped, effect.AppendedDetach)
		}
		effects = append(effects, effect)
	}
	s.unshipped, s.ConfirmedPosition = nil, s.LogPosition
	return effects
}

func TestMarkerPreconditions(t *testing.T) {
	for name, testCase := range map[string]struct {
		state    *State
		expected []MarkerKind
	}{
		"attached":                    {&State{}, []MarkerKind{detach, transferOwn}},
		"attached, open mirror":       {&State{IsMirrorOpen: true, PeerWatermark: 3}, []MarkerKind{detach}},
		"drained":                     {&State{OwnWatermark: 3}, []MarkerKind{detach}},
		"home of the peer's":          {&State{PeerWatermark: 3}, []MarkerKind{detach, transferOwn, transferBack}},
		"unconfirmed Detach":          {&State{IsDetached: true, DetachPosition: 5, ConfirmedPosition: 4, PeerWatermark: 3}, nil},
		"confirmed Detach":            {&State{IsDetached: true, DetachPosition: 5, ConfirmedPosition: 5}, []MarkerKind{resync}},
		"solo grant":                  {&State{IsDetached: true, DetachPosition: 5, HasSoloGrant: true}, nil},
		"takeover grant":              {&State{IsDetached: true, DetachPosition: 5, HasTakeoverGrant: true}, []MarkerKind{takeover}},
		"takeover grant, open mirror": {&State{IsDetached: true, DetachPosition: 5, HasTakeoverGrant: true, IsMirrorOpen: true}, nil},
	} {
		var allowed []MarkerKind
		for kind := range MarkerKind(len(MarkerKind_name)) {
			if testCase.state.CanAppendMarker(kind) {
				allowed = append(allowed, kind)
			}
		}
		assert.Equal(t, testCase.expected, allowed, name)
	}
}

func TestStepIsFinalOnceConfirmed(t *testing.T) {
	a, b := newSites(t)
	birth, step := a.createEnvelope()
	assert.False(t, a.IsFinal(birth, step, Evidence{HaveIssuedLeasesExpired: true}))
	assert.True(t, a.IsFinal(birth, step, Evidence{ConfirmedPosition: step.Position}))
	a.shipLog()
	assert.True(t, b.IsFinal(birth, step, Evidence{}), "a mirrored step is final at once")
}

func TestDetachedSiteWithoutGrantServesOnlyPrivateEnvelopes(t *testing.T) {
	a, _ := newSites(t)
	oldBirth, oldStep := a.createEnvelope()
	a.mustAppendMarker(detach)
	privateBirth, privateStep := a.createEnvelope()
	expired := Evidence{HaveIssuedLeasesExpired: true}

	assert.False(t, a.CanAppendStep(oldBirth))
	assert.False(t, a.IsFinal(oldBirth, oldStep, expired))
	assert.False(t, a.CanReadWithoutPeer(oldBirth))
	assert.True(t, a.CanAppendStep(privateBirth))
	assert.True(t, a.CanReadWithoutPeer(privateBirth))
	assert.False(t, a.IsFinal(privateBirth, privateStep, Evidence{}), "the peer may still answer 404 under a lease")
	assert.True(t, a.IsFinal(privateBirth, privateStep, expired))
	assert.False(t, a.IsPrivate(Birth{Origin: ids.SiteB, Position: privateBirth.Position}))
}

func TestGrantCoversOnlyOwnHomesUntilResync(t *testing.T) {
	a, b := newSites(t)
	peerBirth, _ := b.createEnvelope()
	b.shipLog()
	birth, step := a.createEnvelope()
	a.mustAppendMarker(detach)
	a.CommitGrant(a.DetachNumber, false)

	assert.True(t, a.IsFinal(birth, step, Evidence{}))
	assert.True(t, a.CanAppendStep(birth))
	assert.True(t, a.CanReadWithoutPeer(birth))
	assert.False(t, a.CanAppendStep(peerBirth))
	assert.False(t, a.CanReadWithoutPeer(peerBirth))
	assert.False(t, a.CanReadWithoutPeer(Birth{Origin: ids.SiteB}), "an unknown id of the peer")
	assert.True(t, a.CanReadWithoutPeer(Birth{Origin: ids.SiteA}), "an unknown id of this site")

	a.shipLog()
	a.mustAppendMarker(resync)
	assert.False(t, a.HasSoloGrant)
	a.CommitGrant(1, true)
	assert.False(t, a.HasSoloGrant, "a late grant at an attached site")
	a.mustAppendMarker(detach)
	a.CommitGrant(1, true)
	assert.False(t, a.HasSoloGrant || a.HasTakeoverGrant, "a late grant for an earlier Detach")
}

func TestSoloGrantKeepsTakeoverGrant(t *testing.T) {
	a, _ := newSites(t)
	a.mustAppendMarker(detach)
	a.CommitGrant(1, true)
	a.CommitGrant(1, false)
	assert.True(t, a.HasTakeoverGrant)
}

func TestTakeoverSkipsTailAndHomesGoBack(t *testing.T) {
	a, b := newSites(t)
	birth, _ := a.createEnvelope()
	a.shipLog()
	a.appendStep()
	b.takeOver()
	assert.True(t, b.CanAppendStep(birth))

	assert.Equal(t, []IngestEffect{{IsSkipped: true}}, a.shipLog())
	confirmation := b.NewConfirmation()
	assert.False(t, a.CanAccept(confirmation), "the confirmation covers a skipped step")
	effects := b.shipLog()
	assert.True(t, effects[1].IsTakeover)
	assert.EqualValues(t, 1, effects[1].AppendedDetach.GetArgument())
	assert.True(t, a.CanAccept(confirmation))
	assert.Equal(t, ids.SiteB, a.GetHome(birth))

	laterBirth, _ := a.createEnvelope()
	assert.Equal(t, []IngestEffect{{}, {}}, a.shipLog(), "skipping ends at the Detach")
	assert.Equal(t, ids.SiteA, b.GetHome(laterBirth))

	a.mustAppendMarker(resync)
	b.mustAppendMarker(resync)
	a.shipLog()
	b.mustAppendMarker(transferBack)
	assert.False(t, a.CanAppendStep(birth) || b.CanAppendStep(birth), "no site orders while the Transfer is in flight")
	b.shipLog()
	assert.True(t, a.CanAppendStep(birth))
}

func TestTakeoverReusesDetachThatFollowsItsPosition(t *testing.T) {
	a, b := newSites(t)
	a.mustAppendMarker(detach)
	b.takeOver()
	assert.Equal(t, IngestEffect{IsTakeover: true}, b.shipLog()[1])
	assert.EqualValues(t, 1, a.DetachNumber)
}

func TestTakeoverOverridesTransfers(t *testing.T) {
	a, b := newSites(t)
	birth, _ := b.createEnvelope()
	b.mustAppendMarker(transferOwn)
	b.shipLog()
	assert.True(t, a.CanAppendStep(birth))
	assert.False(t, b.CanAppendStep(birth))
	laterBirth, _ := b.createEnvelope()
	assert.True(t, b.CanAppendStep(laterBirth), "a Transfer covers only earlier envelopes")

	b.takeOver()
	b.shipLog()
	assert.Equal(t, [2]ids.Site{ids.SiteB, ids.SiteB}, [2]ids.Site{a.GetHome(birth), b.GetHome(birth)})
}

func TestLeaseNeedsMirroredResync(t *testing.T) {
	a, b := newSites(t)
	a.mustAppendMarker(detach)
	a.shipLog()
	a.mustAppendMarker(resync)
	assert.False(t, b.CanUseLease(a.DetachNumber))
	a.shipLog()
	assert.True(t, b.CanUseLease(a.DetachNumber))
	assert.False(t, b.CanUseLease(0))
}

func TestReseedMakesLostGroupObsolete(t *testing.T) {
	a, b := newSites(t)
	birth, peerStep := b.createEnvelope()
	b.shipLog()
	_, ownStep := a.createEnvelope()
	lostConfirmation := b.NewConfirmation()
	a.takeOver()
	backlogStep := a.appendStep()
	assert.True(t, a.IsGated(peerStep) && a.IsGated(ownStep))
	assert.False(t, a.IsGated(backlogStep))

	b.State, a.unshipped = a.Reseed(), nil
	assert.False(t, a.CanAccept(lostConfirmation))
	assert.False(t, a.CanUseLease(0))
	assert.False(t, a.IsSkipping)
	assert.True(t, a.CanAccept(b.NewConfirmation()))
	assert.True(t, a.CanUseLease(b.DetachNumber))
	assert.Equal(t, [2]uint64{reseedStride, reseedStride}, [2]uint64{b.LogPosition, b.DetachNumber})
	assert.Equal(t, ids.SiteA, b.GetHome(birth))
	for _, s := range []*testSite{a, b} {
		assert.False(t, s.IsGated(peerStep) || s.IsGated(ownStep), "a snapshot carries no files")
	}
	assert.True(t, b.IsMirrorOpen)
	assert.False(t, b.CanUseLease(a.DetachNumber), "the Detach of the seeding site is still open")
	assert.True(t, a.IsGated(b.appendStep()))
	assert.EqualValues(t, 2*reseedStride, a.Reseed().LogPosition)
}

func TestConfirmationBeyondLogIsRefused(t *testing.T) {
	a, _ := newSites(t)
	a.appendStep()
	assert.True(t, a.CanAccept(&Confirmation{MirrorPosition: 1}))
	assert.False(t, a.CanAccept(&Confirmation{MirrorPosition: 2}))
}
