package sitemap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"serafin.example/store/internal/multiraft"
)

var errNotMapLeader = errors.New("not the leader of the site map's group")

// stateMachine is a compare-and-swap register. A command is a whole map, and takes effect only if its
// version follows the stored one. A late or repeated proposal therefore changes nothing.
type stateMachine struct {
	manager *Manager
	group   *multiraft.Group
	// version starts at the group's generation, which is the version of its ballot's first map.
	version  uint64
	isLeader bool
	// proposals has one buffered channel per accepted proposal that has not applied, in log order.
	proposals []chan<- error
}

// NewStateMachine returns the state machine of the group GroupID.
func (m *Manager) NewStateMachine(group *multiraft.Group) multiraft.StateMachine {
	return &stateMachine{manager: m, group: group}
}

func (s *stateMachine) getKey() []byte { return slices.Concat(s.group.GetKeyPrefix(), []byte("map")) }

func (s *stateMachine) Restore() {
	record := new(MapRecord)
	isFound, err := readMessage(s.manager.options.DB, s.getKey(), record)
	if err != nil {
		panic(fmt.Errorf("read the state of the site map's group: %w", err))
	}
	s.version = s.group.GetGeneration()
	if isFound {
		s.version = record.Version
		if err := s.manager.cache.installMap(record); err != nil {
			s.manager.logger.Warn("restored site map was not installed", "error", err)
		}
	}
}

func (s *stateMachine) Apply(batch *pebble.Batch, command []byte) {
	record, err := parseMapRecord(command, s.manager.options.ShardCount)
	if err != nil {
		// The leader has parsed the command, so to skip it here would make the replicas diverge.
		panic(fmt.Errorf("apply a command of the site map's group: %w", err))
	}
	if record.canFollow(s.version) {
		s.version = record.Version
		err = errors.Join(batch.Set(s.getKey(), command, nil), s.manager.cache.installMap(record))
	} else {
		err = fmt.Errorf("map version %#x does not follow the committed version %#x", record.Version, s.version)
	}
	if s.isLeader {
		s.proposals[0] <- err
		s.proposals = s.proposals[1:]
	}
}

func (s *stateMachine) SetLeader(isLeader bool) {
	for _, result := range s.proposals {
		result <- errNotMapLeader
	}
	s.proposals, s.isLeader = nil, isLeader
	s.manager.mapRestartEpoch.Store(s.group.GetRestartEpoch())
	s.manager.isMapLeader.Store(isLeader)
	s.manager.wakeLoops()
}

func (s *stateMachine) Flush() {}

func (s *stateMachine) Close() { s.SetLeader(false) }

// proposeMap returns nil once this node, as the leader, has committed and installed an encoded map.
func (m *Manager) proposeMap(ctx context.Context, command []byte) error {
	if !m.isAdmitted.Load() {
		return errNotAdmitted
	}
	group, result := m.host.GetGroup(GroupID), make(chan error, 1)
	if group == nil || !group.Do(func() { group.GetStateMachine().(*stateMachine).proposeCommand(command, result) }) {
		return errNotMapLeader
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *stateMachine) proposeCommand(command []byte, result chan<- error) {
	if s.isLeader && s.group.Propose(command) {
		s.proposals = append(s.proposals, result)
		return
	}
	s.group.Wake()
	result <- errNotMapLeader
}
