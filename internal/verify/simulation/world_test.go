package simulation

import (
	"crypto/ed25519"
	"io"
	"math/rand/v2"
	"time"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/records/shard"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// verdictHeartbeatCount unanswered heartbeats make a site call its peer gone.
	verdictHeartbeatCount = 9
)

// profile holds the parameters that a seed draws once. Varying them between seeds reaches states that
// one average mix of faults would not.
type profile struct {
	faultPhaseDuration, faultInterval, maxFaultDuration, requestInterval time.Duration
	lossRate, delayRate, repeatRate                                      float64
	slowCommitRate, eventPauseRate                                       float64
	// faults is nil for a random subset of all faults.
	faults []fault
	// triggerRate is the probability of a fault right after a rare state change.
	triggerRate                        float64
	declarationInterval, maxEpochDelay time.Duration
	// cleanupInterval is 0 for no cleanup.
	cleanupInterval, gracePeriod, maxDrainDelay time.Duration
	leaseIdleTimeout                            time.Duration
	cacheSize                                   int
	// activeEnvelopeCount is the number of the newest envelopes that receive most requests.
	activeEnvelopeCount int
	// largeStepRate is the share of steps with enough metadata to fill shipments and seed pages.
	largeStepRate float64
	// purgeRate is the share of additional requests that end an envelope or purge it.
	purgeRate float64
	// expiryRate is the share of envelopes that expire during the run.
	expiryRate     float64
	maxClockOffset time.Duration
}

// drawProfile directs two thirds of the seeds at paths that few would reach otherwise: a voided purge, a
// large snapshot, the loss of a site while it sends its backlog, or a restore that the peer cannot see.
func drawProfile(s *scheduler) profile {
	drawn := drawGeneralProfile(s)
	switch percent := s.random.IntN(100); {
	case percent < 20:
		drawn.purgeRate, drawn.triggerRate, drawn.maxFaultDuration = 0.25, 0, 6*time.Second
		drawn.faultInterval, drawn.requestInterval = 5*time.Second, 50*time.Millisecond
	case percent < 32:
		drawn.largeStepRate, drawn.triggerRate, drawn.requestInterval = 0.4, 0.5, 50*time.Millisecond
		drawn.faultPhaseDuration, drawn.faultInterval, drawn.maxFaultDuration = 7*time.Second, 2*time.Second, time.Second
		drawn.faults = []fault{newGroupLoss()}
	case percent < 50:
		drawn.triggerRate, drawn.requestInterval, drawn.maxDrainDelay = 0.3, 30*time.Millisecond, 2*time.Second
		drawn.faultPhaseDuration, drawn.faultInterval, drawn.maxFaultDuration = 10*time.Second, time.Second, 3*time.Second
		drawn.faults = []fault{newWrongTakeover()}
	case percent < 65:
		drawn.faultInterval, drawn.maxFaultDuration, drawn.faults = 3*time.Second, 6*time.Second, []fault{newSiteRestore(), newRestoreAfterCut()}
	}
	return drawn
}

func drawGeneralProfile(s *scheduler) profile {
	return profile{
		faultPhaseDuration:  s.drawDuration(4*time.Second, 20*time.Second),
		faultInterval:       s.drawDuration(150*time.Millisecond, 2*time.Second),
		maxFaultDuration:    drawElement(s, time.Second, 3*time.Second, 6*time.Second),
		requestInterval:     s.drawDuration(10*time.Millisecond, 200*time.Millisecond),
		lossRate:            drawElement(s, 0, 0, 0.005, 0.03),
		delayRate:           drawElement(s, 0, 0.01, 0.05, 0.2),
		repeatRate:          drawElement(s, 0, 0.02, 0.2),
		slowCommitRate:      drawElement(s, 0, 0.02, 0.2),
		eventPauseRate:      drawElement(s, 0, 0, 0.0005),
		triggerRate:         drawElement(s, 0, 0.05, 0.5),
		declarationInterval: drawElement(s, 200*time.Millisecond, 2*time.Second),
		maxEpochDelay:       drawElement(s, 10*time.Millisecond, maxMessageDelay),
		cleanupInterval:     drawElement(s, 0, 100*time.Millisecond, time.Second),
		gracePeriod:         drawElement(s, 0, 500*time.Millisecond, 5*time.Second),
		maxDrainDelay:       drawElement(s, 10*time.Millisecond, 2*time.Second),
		leaseIdleTimeout:    drawElement(s, 0, 200*time.Millisecond, 2*time.Second),
		cacheSize:           drawElement(s, 0, 8<<10, 1<<20),
		activeEnvelopeCount: drawElement(s, 2, 6, 30),
		expiryRate:          drawElement(s, 0, 0, 0.3),
		maxClockOffset:      drawElement(s, time.Second, time.Second, time.Hour),
	}
}

// world is one run: two sites with one shard, a witness and clients.
type world struct {
	*scheduler
	profile  profile
	sealer   *envelope.Sealer
	sites    [2]*site
	witness  *witnessModel
	oracle   *oracle
	workload *workload
	// consumer is nil in some runs, because its requests cause flushes.
	consumer *feedConsumer

	enabledFaults   []fault
	nextTriggerTime time.Duration
	// isPausedInEvent is set while a process is paused inside GetTime.
	isPausedInEvent bool
}

func newWorld(seed uint64, trace io.Writer) *world {
	s := &scheduler{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, coverage: map[string]int{}}
	sealer, err := envelope.NewSealer(jose.JSONWebKey{KeyID: "simulation", Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))})
	mustSucceed(err)
	w := &world{scheduler: s, profile: drawProfile(s), sealer: sealer}
	w.oracle, w.workload, w.witness = newOracle(w), &workload{world: w}, newWitnessModel(w)
	for index := range w.sites {
		added := &site{world: w, id: ids.Site(index), isDown: true}
		added.files, added.group = newFileStore(added), newGroup(added)
		w.sites[index] = added
		w.repeatTask(func() time.Duration { return heartbeatInterval }, added.updateVerdict)
	}
	return w
}

func (w *world) isFaultPhase() bool { return w.now < w.profile.faultPhaseDuration }

// drawQuorumDelay returns the duration of a round trip to a quorum inside a site, with its fsync.
func (w *world) drawQuorumDelay() time.Duration {
	if w.isFaultPhase() && w.drawBool(w.profile.slowCommitRate) {
		return w.drawDuration(5*time.Millisecond, 300*time.Millisecond)
	}
	return w.drawDuration(200*time.Microsecond, 3*time.Millisecond)
}

// isLinkUp reports whether a round trip between the sites succeeds.
func (w *world) isLinkUp() bool {
	a, b := w.sites[ids.SiteA], w.sites[ids.SiteB]
	return !a.isSilent() && !b.isSilent() && w.now >= max(a.cutEndTime, b.cutEndTime)
}

type site struct {
	*world
	id    ids.Site
	group *group
	files *fileStore

	isDown, isDraining, isPeerGone      bool
	unansweredHeartbeatCount, stopCount int
	// Each fault lasts until its end time. cutEndTime is for the messages that this site sends to its peer.
	pauseEndTime, cutEndTime, witnessCutEndTime, wrongVerdictEndTime, drainEndTime time.Duration

	loss lossState
	// lastPeerAbsenceTime is the last time at which a leader had evidence that the peer is absent.
	lastPeerAbsenceTime time.Duration
	// maxOpenMirrorPosition is the highest MirrorPosition that any group of this site has had with IsMirrorOpen.
	maxOpenMirrorPosition uint64
	// dropsCall, if not nil, selects the calls of this site that the network loses.
	dropsCall func(*shard.Call) bool
}

func (s *site) getPeer() *site { return s.sites[s.id.GetPeer()] }

func (s *site) getView() *view { return s.group.view }

func (s *site) isSilent() bool { return s.isDown || s.now < s.pauseEndTime }

func (s *site) updateVerdict() {
	if s.isLinkUp() {
		s.unansweredHeartbeatCount = 0
	} else if !s.isSilent() {
		s.unansweredHeartbeatCount++
	}
	isPeerGone := s.unansweredHeartbeatCount >= verdictHeartbeatCount || s.now < s.wrongVerdictEndTime
	isDraining := s.now < s.drainEndTime
	if isPeerGone != s.isPeerGone || isDraining != s.isDraining {
		s.isPeerGone, s.isDraining = isPeerGone, isDraining
		s.writeTrace("site %s: isPeerGone %t, isDraining %t", s.id, isPeerGone, isDraining)
		s.publishState()
	}
}

// publishState tells each process, after its own delay, the verdict and the mode.
func (s *site) publishState() {
	for _, p := range s.group.processes {
		s.schedule(s.drawDuration(100*time.Microsecond, heartbeatInterval), p.copySiteState)
	}
}

func (s *site) startSite() {
	if s.isDown {
		s.writeTrace("site %s starts", s.id)
		s.isDown, s.unansweredHeartbeatCount, s.loss.isDestroyed = false, 0, false
		for index := range s.group.processes {
			s.group.restartProcess(index)
		}
		s.group.startElection(0)
	}
}

func (s *site) stopSite() {
	s.writeTrace("site %s stops", s.id)
	s.isDown, s.stopCount = true, s.stopCount+1
	s.group.endTerm(0)
	for _, p := range s.group.processes {
		p.isDead = true
	}
}
