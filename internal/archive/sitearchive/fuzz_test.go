package sitearchive

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/ids"
)

func openTestArchive(t testing.TB) *Archive {
	provider := NewProvider(Options{ClusterID: "cluster", Site: ids.SiteA, ShardCount: 8, OpenStore: objectstore.Open})
	archive, err := provider.OpenArchive(Attachment{Location: t.TempDir()})
	require.NoError(t, err)
	return archive
}

// FuzzReadID checks that only an identity of this cluster and site is accepted, and that any other is foreign and not missing.
func FuzzReadID(f *testing.F) {
	for _, seed := range []string{
		`{"cluster_id":"cluster","site":"a","archive_id":"00000000000000ff"}`, `{"cluster_id":"cluster","site":"b","archive_id":"1"}`,
		`{"cluster_id":"other","site":"a","archive_id":"1"}`, `{"cluster_id":"cluster","site":"a","archive_id":"0"}`, `null`, ``,
	} {
		f.Add([]byte(seed))
	}
	archive := openTestArchive(f)
	f.Fuzz(func(t *testing.T, data []byte) {
		data = data[:min(len(data), maxIdentitySize)]
		require.NoError(t, archive.Store.Put(t.Context(), IdentityKey, int64(len(data)), bytes.NewReader(data)))
		id, err := archive.ReadIdentity(t.Context())
		if err != nil {
			require.ErrorIs(t, err, ErrForeignIdentity)
			return
		}
		var found identity
		require.NoError(t, json.Unmarshal(data, &found))
		require.True(t, id.ID != 0 && found.ClusterID == "cluster" && found.Site == "a")
		require.NoError(t, archive.WriteIdentity(t.Context(), id))
		reread, err := archive.ReadIdentity(t.Context())
		require.NoError(t, err)
		require.Equal(t, id, reread)
	})
}

// FuzzParseObject checks that an object counts as a bundle only under the one key of that bundle.
func FuzzParseObject(f *testing.F) {
	archive := openTestArchive(f)
	tenant := ids.NewTenant("demo")
	key := ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteB, tenant, "key", 0))
	valid := archive.GetBundleKey(key, bundle.Name{Version: 3}.String())
	stored, isBundle := archive.ParseObject(objectstore.Object{Key: valid})
	require.True(f, isBundle && stored.EnvelopeKey == key)
	for _, seed := range []string{valid, "0" + valid, valid + "/", IdentityKey, "//"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, objectKey string) {
		if stored, isBundle := archive.ParseObject(objectstore.Object{Key: objectKey}); isBundle {
			require.Equal(t, objectKey, archive.GetBundleKey(stored.EnvelopeKey, stored.Name.String()))
		}
	})
}
