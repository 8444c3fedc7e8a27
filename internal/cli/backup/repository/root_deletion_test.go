package repository

import (
	"bytes"
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/objectstore/objectstoretest"
	"serafin.example/store/internal/base/ids"
)

func TestNoRootIsDeletedWhileRelease03CanOpenTheRepository(t *testing.T) {
	key, err := GenerateKey()
	require.NoError(t, err)
	for _, version := range []int{minFormatVersion, formatVersion} {
		store := objectstoretest.NewMemory()
		encoded, err := json.Marshal(descriptor{Format: formatName, Version: version, ID: "id", KeyID: key.getID()})
		require.NoError(t, err)
		require.NoError(t, store.Put(t.Context(), DescriptorKey, int64(len(encoded)), bytes.NewReader(encoded)))
		r, err := Open(t.Context(), store, key)
		require.NoError(t, err)
		isDeleted := false
		err = r.RunRootDeletions(t.Context(), make([]ids.FileKey, 1), func(context.Context) error { isDeleted = true; return nil })
		require.Equal(t, version == formatVersion, isDeleted)
		require.Equal(t, isDeleted, err == nil, err)
	}
}
