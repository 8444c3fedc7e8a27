package gc

// This file adds derived files to the model. It follows the rules of package blob for their writes, pins and repair.

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/pack"
)

const (
	ruleDependents     rule = "a reported dependent keeps its base"
	ruleEveryNode      rule = "silent nodes keep possible bases"
	ruleSettledGroup   rule = "a wiped node does not answer for one that is down"
	ruleCompleteIndex  rule = "an incomplete index is no answer"
	ruleReportEpoch    rule = "a node reports only with the epoch of the round"
	ruleWritePinsBase  rule = "the writer of a derived file pins its base"
	ruleSecondBasePin  rule = "a replica pins the base if its epoch is later"
	ruleCopyPinsBase   rule = "repair and handoff pin the base"
	ruleLookupPinsBase rule = "a derived copy counts only with its base"
	rulePostponeBase   rule = "a base with dependents is queued again"
)

// derivedStepCount is lower than stepCount, because purgeBase reaches the critical states directly.
const derivedStepCount = 3000

var errBaseLost = errors.New("a derived file that is in use has no copy with a durable base")

type derivedState struct {
	// epoch is that of the site map on the node's disk.
	epoch uint64
	// hasLostCopies lasts until the node has compared with all members, and isStale until it has with the live ones.
	hasLostCopies, isStale bool
	// hasUnreadPack hides the node's dependents.
	hasUnreadPack bool
}

// drawBases makes two of three new files derived, from one or both of the latest whole files.
func (w *world) drawBases(key ids.FileKey) {
	whole := slices.DeleteFunc(slices.Clone(w.keys[w.inactiveCount:len(w.keys)-1]), w.isDerived)
	if w.bases == nil || len(whole) == 0 {
		return
	}
	for range w.random.IntN(3) {
		w.bases[key] = append(w.bases[key], whole[max(0, len(whole)-1-w.random.IntN(2))])
	}
}

func (w *world) addInactiveFile() ids.FileKey {
	key := w.addFile()
	w.keys, w.inactiveCount = slices.Concat([]ids.FileKey{key}, w.keys[:len(w.keys)-1]), w.inactiveCount+1
	return key
}

func (w *world) isDerived(key ids.FileKey) bool { return len(w.bases[key]) > 0 }

func (w *world) getContent(key ids.FileKey) []byte {
	if w.bases == nil || w.isDerived(key) {
		return key[:]
	}
	return make([]byte, pack.MinBaseSize)
}

func (n *modelNode) setDown(isDown bool) {
	for _, other := range n.site.nodes {
		other.isStale = other.isStale || n.isDown != isDown
	}
	n.isDown = isDown
}

func (n *modelNode) FindSettledGroups() (isSettled []bool, downNodes []ids.NodeID) {
	downNodes = slices.DeleteFunc(n.site.getNodes(), func(id ids.NodeID) bool { return !n.site.nodes[id].isDown })
	return []bool{!n.hasLostCopies && !n.isStale || n.site.world.removedRule == ruleSettledGroup}, downNodes
}

func (n *modelNode) IsIndexComplete() bool {
	return !n.hasUnreadPack || n.site.world.removedRule == ruleCompleteIndex
}

func (n *modelNode) reportDependents(request *Request) *Reply {
	w := n.site.world
	if w.removedRule == ruleReportEpoch {
		request.Epoch = 0
	} else if !w.hasFault(faultNetwork, 3) {
		n.epoch = n.site.epoch
	}
	reply, _ := n.replica.serveRequest(request) // nil after an error
	if reply != nil && (n.hasUnreadPack || w.removedRule == ruleDependents) {
		clear(reply.Dependents.HasDependent)
	}
	// Dependents move between the reports of two nodes, which random timing seldom makes them do.
	asked := ids.SplitFileKeySet(request.FileKeys)
	for _, key := range w.keys {
		if w.isDerived(key) && slices.Contains(asked, w.bases[key][0]) && w.hasFault(faultDerived, 30) {
			n.site.handOffFile(key)
		}
	}
	return reply
}

func (n *modelNode) getForm(key ids.FileKey) ids.FileForm {
	info, _ := n.Stat(key)
	return info.Form
}

func (n *modelNode) putForm(key ids.FileKey, form ids.FileForm, uploadTime time.Time) (isStored bool) {
	if form.IsDerived() {
		_, err := n.PutDerived(key, form, key[:], uploadTime)
		if !errors.Is(err, pack.ErrOtherBase) {
			require.NoError(n.site.world.t, err)
			return true
		}
		if n.site.countBaseCopies(key, form) == 0 {
			return false
		}
	}
	n.putFile(key, uploadTime)
	return true
}

func (n *modelNode) dropCopy(key ids.FileKey) {
	_, err := n.Delete(key, math.MaxUint64, n.GetTime().Add(time.Hour))
	require.NoError(n.site.world.t, err)
}

// countBaseCopies returns the maximum for a whole form, which needs no base.
func (s *modelSite) countBaseCopies(key ids.FileKey, form ids.FileForm) int {
	if !form.IsDerived() {
		return math.MaxInt
	}
	return len(s.getHolders(form.GetBase(key).Key))
}

func (s *modelSite) hasDependent(base ids.FileKey) bool {
	return slices.ContainsFunc(s.getNodes(), func(id ids.NodeID) bool {
		dependents, _ := s.nodes[id].ListDependents(base, 1)
		return len(dependents) > 0
	})
}

// isUsable reports whether node's copy of a derived file is whole, has a durable base, or will have one after a fetch.
func (s *modelSite) isUsable(key ids.FileKey, node *modelNode) bool {
	form := node.getForm(key)
	return s.countBaseCopies(key, form) >= writeQuorum || s.lostBases[form.GetBase(key).Key]
}

// checkDependents checks changed if it is derived, and otherwise the files that may be derived from it.
func (s *modelSite) checkDependents(changed ids.FileKey) {
	for _, key := range s.world.keys {
		bases := s.world.bases[key]
		if len(bases) == 0 || key != changed && !slices.Contains(bases, changed) || !s.isReferenced(key) && s.world.now >= s.graceEnds[key] {
			continue
		}
		if holders := s.getHolders(key); !slices.ContainsFunc(holders, func(node *modelNode) bool { return s.isUsable(key, node) }) {
			s.world.reportViolation(errBaseLost, key, len(holders))
		}
	}
}

// newCopyPinner returns one node's part of pinOnQuorum, and the sender's part that follows a quorum.
func (s *modelSite) newCopyPinner(key ids.FileKey, epoch uint64, shouldWrite bool) (pinCopy func(*modelNode) bool, finishWrite func() bool) {
	w := s.world
	if shouldWrite && w.isDerived(key) && w.random.IntN(20) > 0 {
		base := w.bases[key][w.random.IntN(len(w.bases[key]))]
		if len(s.getHolders(base)) == 0 && w.random.IntN(2) == 0 {
			// The base is owed, or a client uploads it again. The dependent may come long afterwards.
			s.pinOnQuorum(base, epoch, true)
			w.now += w.gracePeriod * time.Duration(w.random.IntN(2))
		}
		return s.startDerivedWrite(key, base, epoch)
	}
	return func(node *modelNode) bool {
		if shouldWrite {
			node.putFile(key, node.GetTime())
		}
		isHeld, form := node.pinFile(key, epoch), node.getForm(key)
		return isHeld && (!form.IsDerived() || w.removedRule == ruleLookupPinsBase || s.pinOnQuorum(form.GetBase(key).Key, max(epoch, node.epoch), false))
	}, func() bool { return true }
}

// startDerivedWrite lets the writer pin the base before or after the replicas write, since the two are concurrent.
// A replica pins it only for a later epoch than the writer's.
func (s *modelSite) startDerivedWrite(key, base ids.FileKey, epoch uint64) (writeCopy func(*modelNode) bool, finishWrite func() bool) {
	w, form := s.world, ids.FileForm{BaseHash: base.GetHash(), BaseSize: pack.MinBaseSize}
	pinAtWriter := sync.OnceValue(func() bool {
		if w.removedRule == ruleWritePinsBase {
			return s.pinOnQuorum(base, 0, false)
		}
		return s.pinOnQuorum(base, epoch, false)
	})
	if isPinnedLast := w.random.IntN(3) == 0; (isPinnedLast || pinAtWriter()) && w.hasFault(faultDerived, 50) {
		_ = w.runSiteRound(s)
	}
	return func(node *modelNode) bool {
		return node.putForm(key, form, node.GetTime()) &&
			(node.epoch <= epoch || w.removedRule == ruleSecondBasePin || s.pinOnQuorum(base, node.epoch, false)) && node.pinFile(key, epoch)
	}, pinAtWriter
}

// joinForms returns the form on which the repair among holders ends.
func (s *modelSite) joinForms(key ids.FileKey, holders []*modelNode) ids.FileForm {
	joined := holders[0].getForm(key)
	for _, node := range holders[1:] {
		switch form := node.getForm(key); {
		case form == joined:
		case s.countBaseCopies(key, form) > 0 || s.countBaseCopies(key, joined) > 0:
			return ids.FileForm{}
		case s.isUsable(key, node):
			joined = form
		}
	}
	return joined
}

// copyDerivedFile is a pull of repair or handoff.
func (s *modelSite) copyDerivedFile(key ids.FileKey, form ids.FileForm, target *modelNode) {
	for _, id := range s.getList() {
		if node := s.nodes[id]; form.IsDerived() && !node.isDown && s.world.removedRule != ruleCopyPinsBase {
			node.pinFile(form.GetBase(key).Key, target.epoch)
		}
	}
	target.putForm(key, form, target.GetTime())
	target.pinFile(key, target.epoch)
}

func (s *modelSite) repairDerivedFile(key ids.FileKey) {
	sources := slices.DeleteFunc(s.getHolders(key), func(node *modelNode) bool { return node.isDown })
	if len(sources) == 0 {
		return
	}
	form := s.joinForms(key, sources)
	for _, id := range s.getList() {
		if node := s.nodes[id]; !node.isDown && (!node.holdsFile(key) || node.getForm(key) != form) {
			s.copyDerivedFile(key, form, node)
		}
	}
}

// handOffFile moves each copy to a node of the list that has none, unless a later pin keeps it.
func (s *modelSite) handOffFile(key ids.FileKey) {
	targets := slices.DeleteFunc(slices.Clone(s.getList()), func(id ids.NodeID) bool { return s.nodes[id].isDown || s.nodes[id].holdsFile(key) })
	for index, source := range s.getHolders(key) {
		if index < len(targets) && !source.isDown {
			s.copyDerivedFile(key, source.getForm(key), s.nodes[targets[index]])
			s.nodes[targets[index]].pinFile(key, source.epoch)
			_, err := source.Delete(key, source.epoch+1, source.GetTime().Add(time.Hour))
			require.NoError(s.world.t, err)
		}
	}
}

// settleGroup is a complete repair among the live nodes.
func (s *modelSite) settleGroup() {
	for _, key := range s.world.keys {
		s.repairFile(key)
	}
	isAnyDown := slices.ContainsFunc(s.getList(), func(id ids.NodeID) bool { return s.nodes[id].isDown })
	for _, node := range s.nodes {
		node.isStale, node.hasLostCopies = node.isDown, node.hasLostCopies && isAnyDown
	}
}

// loseCopy stands for a wiped disk or an old one, unless that alone would lose the file.
func (s *modelSite) loseCopy(node *modelNode, key ids.FileKey) {
	if slices.ContainsFunc(s.getHolders(key), func(other *modelNode) bool { return other != node && s.isUsable(key, other) }) && s.isReferenced(key) {
		node.hasLostCopies = true
		node.dropCopy(key)
	}
}

// loseBase damages all copies of a base, which the audit then fetches from the peer site.
func (s *modelSite) loseBase(base ids.FileKey) {
	if len(s.getHolders(base)) < writeQuorum || s.lostBases[base] {
		return
	}
	s.lostBases[base] = true
	for _, node := range s.getHolders(base) {
		node.dropCopy(base)
	}
	s.world.startTask(func() {
		s.world.yieldRepeatedly(40)
		for _, id := range s.getList() {
			s.nodes[id].putFile(base, s.nodes[id].GetTime())
			s.nodes[id].pinFile(base, s.epoch)
		}
		delete(s.lostBases, base)
	})
}

// hideHolders runs a round while the holders of a file cannot report it, each for a random reason.
func (s *modelSite) hideHolders(key ids.FileKey) {
	holders := s.getHolders(key)
	for _, node := range holders {
		switch s.world.random.IntN(4) {
		case 0:
			node.setDown(true)
		case 1:
			node.hasUnreadPack, node.hasLostCopies = true, true
		case 2:
			s.loseCopy(node, key)
		}
	}
	_ = s.world.runSiteRound(s)
	for _, node := range holders {
		node.setDown(false)
		node.hasUnreadPack = false
	}
}

// purgeBase ends the only reference to an old base before, while or after a dependent is uploaded and referenced.
func (s *modelSite) purgeBase() {
	w, target := s.world, s.shards[0]
	base, dependent := w.addInactiveFile(), w.addInactiveFile()
	w.bases[dependent] = []ids.FileKey{base}
	for _, id := range s.getList() {
		s.nodes[id].putFile(base, s.nodes[id].GetTime().Add(-w.gracePeriod))
	}
	target.references[base]++
	isPurgedFirst := w.random.IntN(3) == 0
	if isPurgedFirst {
		target.releaseFile(base)
	}
	s.uploadFile(dependent)
	for _, deliver := range w.lateRequests {
		deliver()
	}
	isReferenced := s.acquirePin(target, dependent, false)
	if isReferenced {
		target.references[dependent]++
		s.checkInvariants(dependent)
	}
	if !isPurgedFirst {
		target.releaseFile(base)
	}
	if s.hideHolders(dependent); isReferenced && w.random.IntN(4) > 0 {
		target.releaseFile(dependent)
	}
}

func (s *modelSite) applyDerivedEvent(node *modelNode, key ids.FileKey) {
	w := s.world
	switch choice := w.random.IntN(100); {
	case choice < 5:
		s.settleGroup()
	case choice < 20:
		node.epoch = s.epoch
	case choice < 30:
		w.startTask(s.purgeBase)
	case choice < 70:
		s.purgeBase()
	case !w.isDerived(key):
	case choice < 80:
		s.loseBase(w.bases[key][0])
	default:
		s.handOffFile(key)
	}
}
