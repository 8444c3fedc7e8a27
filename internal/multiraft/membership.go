package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"
)

// maxCurrentLag is the number of committed entries that a current member may lack. It exceeds the
// entries that are in flight under load.
const maxCurrentLag = 1000

// GroupStatus is one replica's view of its group.
type GroupStatus struct {
	// IsLeader is true between SetLeader(true) and SetLeader(false).
	IsLeader bool
	// Voters and Learners are empty in a replica that waits for its first snapshot.
	Voters, Learners []Member
	// Current lists, on the leader only, the members (voters and learners, itself included) that are up
	// and replicate without lag.
	Current      []Member
	AppliedIndex uint64
	// RestartEpoch is that of the last applied entry.
	RestartEpoch uint64
}

type membershipState struct {
	// changeDone is not nil while a change proposed by this leader is pending. It is closed when the
	// change applies or leadership ends.
	changeDone chan struct{}
}

func isMembershipChange(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }

func (g *Group) isVoter(raftID uint64) bool { return slices.Contains(g.log.applied.Voters, raftID) }

func (g *Group) isMember(raftID uint64) bool {
	return g.isVoter(raftID) || slices.Contains(g.log.applied.Learners, raftID)
}

func (g *Group) listOtherMembers() []uint64 {
	members := slices.Concat(g.log.applied.Voters, g.log.applied.Learners)
	return slices.DeleteFunc(members, func(member uint64) bool { return member == g.self.getRaftID() })
}

func (g *Group) listCurrentMembers() (members []Member) {
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.State == tracker.StateReplicate && progress.Match+maxCurrentLag >= g.log.applied.Index && g.isResponsive(id) {
			members = append(members, decodeMember(id))
		}
	})
	return members
}

// GetStatus must not be called on the group's goroutine.
func (g *Group) GetStatus(ctx context.Context) (GroupStatus, error) {
	return callGroup(ctx, g, func() (GroupStatus, error) {
		status := GroupStatus{IsLeader: g.isServing, AppliedIndex: g.log.applied.Index, RestartEpoch: g.GetRestartEpoch()}
		for _, voter := range g.log.applied.Voters {
			status.Voters = append(status.Voters, decodeMember(voter))
		}
		for _, learner := range g.log.applied.Learners {
			status.Learners = append(status.Learners, decodeMember(learner))
		}
		if g.isServing {
			status.Current = g.listCurrentMembers()
		}
		return status, nil
	})
}

// AddLearner returns once member is a learner or voter. Like the other membership changes it works only
// on the leader, may be repeated, and must not be called on the group's goroutine.
func (g *Group) AddLearner(ctx context.Context, member Member) error {
	return g.changeMembership(ctx, raftpb.ConfChangeAddLearnerNode, member)
}

// PromoteLearner returns once member is a voter. It fails unless member is a current learner or a voter.
func (g *Group) PromoteLearner(ctx context.Context, member Member) error {
	return g.changeMembership(ctx, raftpb.ConfChangeAddNode, member)
}

// RemoveMember returns once member is neither a voter nor a learner. It fails for the last voter.
func (g *Group) RemoveMember(ctx context.Context, member Member) error {
	return g.changeMembership(ctx, raftpb.ConfChangeRemoveNode, member)
}

func (g *Group) changeMembership(ctx context.Context, kind raftpb.ConfChangeType, member Member) error {
	for hasWaited := false; ; hasWaited = true {
		changeDone, err := callGroup(ctx, g, func() (<-chan struct{}, error) { return g.advanceChange(kind, member, hasWaited) })
		if err != nil {
			return fmt.Errorf("%s %s in group %d: %w", kind, member, g.id, err)
		}
		if changeDone == nil {
			return nil
		}
		select {
		case <-changeDone:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// advanceChange returns nil if the change is in effect, and otherwise a channel to wait for before the
// next call. Raft admits one change at a time.
func (g *Group) advanceChange(kind raftpb.ConfChangeType, member Member, hasWaited bool) (<-chan struct{}, error) {
	id := member.getRaftID()
	isInEffect := kind == raftpb.ConfChangeAddLearnerNode && g.isMember(id) ||
		kind == raftpb.ConfChangeAddNode && g.isVoter(id) ||
		kind == raftpb.ConfChangeRemoveNode && !g.isMember(id)
	switch {
	case g.membership.changeDone != nil:
		return g.membership.changeDone, nil
	case isInEffect && (g.isServing || hasWaited): // A leader that removed itself no longer serves.
		return nil, nil
	case !g.canLead():
		return nil, ErrNotLeader
	case member.Node.GetNumber() == 0 || member.Node.GetSite() != g.self.Node.GetSite():
		return nil, fmt.Errorf("the member is not on a node of site %s", g.self.Node.GetSite())
	case kind == raftpb.ConfChangeAddNode && !slices.Contains(g.listCurrentMembers(), member):
		return nil, errors.New("the member is not a current learner")
	case kind == raftpb.ConfChangeRemoveNode && slices.Equal(g.log.applied.Voters, []uint64{id}):
		return nil, errors.New("the member is the last voter")
	}
	g.submitProposals()
	if err := g.node.ProposeConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id}); err != nil {
		return nil, err
	}
	g.membership.changeDone = make(chan struct{})
	return g.membership.changeDone, nil
}

func (g *Group) applyMembershipChange(entry *raftpb.Entry) error {
	var change raftpb.ConfChange
	if err := proto.Unmarshal(entry.Data, &change); err != nil {
		return err
	}
	state := g.node.ApplyConfChange(&change)
	g.log.applied.Voters, g.log.applied.Learners = state.Voters, state.Learners
	if change.GetType() == raftpb.ConfChangeRemoveNode {
		delete(g.quiescence.followers, change.GetNodeId())
		if change.GetNodeId() == g.leader {
			g.replaceLeader()
		}
	}
	g.cancelReadIndex()
	g.finishMembershipChange()
	g.refreshRole()
	return nil
}

func (g *Group) finishMembershipChange() {
	if g.membership.changeDone != nil {
		close(g.membership.changeDone)
		g.membership.changeDone = nil
	}
}
