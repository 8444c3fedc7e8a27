package sites

import "fmt"

// This file models shard.keepCheck: a Detach whose leader can still abandon its Creates by a second command.

// These are the arguments of actionEndKeepCheck. A silent witness and a change of the leader both lead to keptWithoutWitness.
// The model allows abandoned for any answer of the witness.
const (
	keptByWitness = iota
	keptWithoutWitness
	abandoned
)

var keepResultDescriptions = [...]string{"keeps its Creates after an answer of the witness", "keeps its Creates without the witness", "abandons its Creates"}

// isKeepConfirmed reports whether the witness has granted the open Detach of siteIndex.
func (m *model) isKeepConfirmed(st *state, siteIndex uint8) bool {
	self, replies := &st.sites[siteIndex], st.grantReplies[siteIndex]
	if m.mutation == keptAfterQuery {
		return st.witness.takeover[1-siteIndex] <= self.closed
	}
	return max(replies[grantSolo], replies[grantTakeover]) == self.detachNumber
}

func (s *site) endKeepCheck(result uint8) {
	switch s.mayAbandonCreates = false; result {
	case keptByWitness:
		s.log[s.detachPosition].flags |= flagChecked
	case abandoned:
		s.keptPosition, s.hasAbandonedCreates = 0, true
	}
}

// checkKeptCreates checks invariant 11. A Takeover frees the keys of the Creates between its position and the next Detach.
func checkKeptCreates(st *state) error {
	for siteIndex := range st.sites {
		self, peer := &st.sites[siteIndex], &st.sites[1-siteIndex]
		for _, takeover := range peer.log[1 : peer.logLength+1] {
			if takeover.kind != entryTakeover {
				continue
			}
			end := self.findDetachPosition(takeover.argument)
			for position := takeover.argument + 1; position < end && self.log[end].hasFlag(flagChecked); position++ {
				if e := self.log[position]; e.isCreate() && !e.hasFlag(flagVoided) {
					return fmt.Errorf("11: the witness has let Create %c%d be kept, and a Takeover has freed its key", 'a'+siteIndex, position)
				}
			}
		}
	}
	return nil
}
