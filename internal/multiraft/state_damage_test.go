package multiraft

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPanicWithoutStateDamageQuarantinesNothing(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	require.NoError(t, err)
	group := &Group{host: &Host{options: Options{DB: db}}, keys: newGroupKeys(0)}
	require.PanicsWithValue(t, "a bug in Apply", func() {
		defer group.recordStateDamage()
		panic("a bug in Apply")
	})
	require.NoError(t, group.loadDamageRecord())
	require.Empty(t, group.GetQuarantineReason())
	require.NoError(t, db.Close())
}
