package shard

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSealKeyIsFoundInAnEncodedCommand(t *testing.T) {
	for _, keyID := range []string{"", "key"} {
		command := &Command{ConfirmedPosition: 1, Appends: []*Append{newMixedAppend(0)}, SealKeyId: keyID, ClusterVersion: 2}
		require.Equal(t, keyID, FindSealKeyID(mustEncode(command)))
	}
}
