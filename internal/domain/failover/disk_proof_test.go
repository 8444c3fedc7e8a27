package failover

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
)

func TestRequiredConfirmationCoversEveryQuorum(t *testing.T) {
	for name, test := range map[string]struct {
		proofs     []DiskProof
		quorumSize int
		expected   OperatorConfirmation
	}{
		"one dead machine":                  {[]DiskProof{ProofPending, ProofComplete, ProofComplete}, 2, ConfirmsNothing},
		"two dead machines":                 {[]DiskProof{ProofPending, ProofPending, ProofComplete}, 2, ConfirmsDataLoss},
		"two dead machines of five":         {[]DiskProof{ProofPending, ProofPending, ProofComplete, ProofComplete, ProofComplete}, 3, ConfirmsNothing},
		"a dead and a restored machine":     {[]DiskProof{ProofPending, ProofDiskLost, ProofComplete}, 2, ConfirmsDataLoss},
		"two convicted machines":            {[]DiskProof{ProofOldCopy, ProofOldCopy, ProofComplete}, 2, ConfirmsDataLoss},
		"a power loss and a convicted one":  {[]DiskProof{ProofOldCopy, ProofUnrefuted, ProofUnrefuted}, 2, ConfirmsNothing},
		"two replaced machines":             {[]DiskProof{ProofDiskLost, ProofDiskLost, ProofComplete}, 2, ConfirmsDataLoss},
		"a power loss":                      {[]DiskProof{ProofUnrefuted, ProofUnrefuted, ProofUnrefuted}, 2, ConfirmsNothing},
		"a power loss and a dead machine":   {[]DiskProof{ProofPending, ProofUnrefuted, ProofUnrefuted}, 2, ConfirmsNewestDisks},
		"a power loss and a replaced disk":  {[]DiskProof{ProofDiskLost, ProofUnrefuted, ProofUnrefuted}, 2, ConfirmsNothing},
		"two unproven nodes of a bootstrap": {[]DiskProof{ProofDiskLost, ProofPending, ProofComplete, ProofComplete, ProofComplete}, 2, ConfirmsDataLoss},
	} {
		require.Equal(t, test.expected, DecideRequiredConfirmation(test.proofs, test.quorumSize), name)
	}
}

func TestLaggingReplicaShowsNoDeclaration(t *testing.T) {
	declared, seeded := Mirror{Closed: 1 << 40, IsDeclaredDestroyed: true}, Mirror{Closed: 2 << 40}
	evidence := CoverageEvidence{Mirrors: map[ids.Shard][]Mirror{0: {{}, declared}, 1: {declared, seeded}}}
	require.True(t, evidence.IsDeclaredDestroyed(0))
	require.False(t, evidence.IsDeclaredDestroyed(1))
}
