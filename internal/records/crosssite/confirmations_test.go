package crosssite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/domain/failover"
)

func TestOnlyProvenDisksExcludeAForgottenConfirmation(t *testing.T) {
	for name, weakenEvidence := range map[string]func(*Recovery, *Findings){
		"power loss":        func(_ *Recovery, f *Findings) { f.Voters.HasLastWrites, f.Voters.MayLackLastWrites = 1, 2 },
		"restored anchors":  func(_ *Recovery, f *Findings) { f.Voters.MayBeRestored = 2 },
		"old disk":          func(_ *Recovery, f *Findings) { f.Voters.HasLastWrites, f.Voters.Behind = 2, 1 },
		"forgotten grant":   func(_ *Recovery, f *Findings) { f.Grant = GrantForgotten },
		"confirmed loss":    func(_ *Recovery, f *Findings) { f.Confirmation = failover.ConfirmsDataLoss },
		"inherited loss":    func(_ *Recovery, f *Findings) { f.InheritedConfirmation = failover.ConfirmsDataLoss },
		"former voter":      func(_ *Recovery, f *Findings) { f.RequiredConfirmation = failover.ConfirmsNewestDisks },
		"awaited voter":     func(r *Recovery, _ *Findings) { r.AwaitsMissingVoter = true },
		"checked disks":     func(r *Recovery, _ *Findings) { r.Trust = Trust_TRUST_PARTIAL },
		"forgotten entries": func(r *Recovery, _ *Findings) { r.Defect = Defect_DEFECT_OUTDATED },
	} {
		state := &State{Recovery: &Recovery{Trust: Trust_TRUST_UNCONFIRMED}}
		findings := Findings{Confirmation: failover.ConfirmsNewestDisks, Voters: VoterCounts{Total: 3, Compared: 3, HasLastWrites: 3}}
		require.True(t, state.HasAllConfirmations(findings))
		weakenEvidence(state.Recovery, &findings)
		require.False(t, state.HasAllConfirmations(findings), name)
	}
}
