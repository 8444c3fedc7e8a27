package sitearchive

import (
	"encoding/hex"
	"fmt"
	"strings"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/ids"
)

// StoredBundle is an object whose key is that of a bundle.
type StoredBundle struct {
	EnvelopeKey ids.EnvelopeKey
	Name        bundle.Name
	Size        int64
}

// GetShardPrefix returns the prefix of a shard's bundles, which are sorted by envelope key.
func GetShardPrefix(shard ids.Shard) string { return fmt.Sprintf("%04d/", shard) }

// GetEnvelopePrefix returns the prefix of an envelope's bundles.
func (a *Archive) GetEnvelopePrefix(key ids.EnvelopeKey) string {
	return GetShardPrefix(key.GetID().GetShard(a.options.ShardCount)) + hex.EncodeToString(key[:]) + "/"
}

// GetBundleKey takes the string of a bundle.Name.
func (a *Archive) GetBundleKey(key ids.EnvelopeKey, bundleName string) string {
	return a.GetEnvelopePrefix(key) + bundleName
}

// ParseObject reports whether GetBundleKey can return the key of object.
func (a *Archive) ParseObject(object objectstore.Object) (StoredBundle, bool) {
	parts := strings.Split(object.Key, "/")
	if len(parts) != 3 {
		return StoredBundle{}, false
	}
	key, keyErr := hex.DecodeString(parts[1])
	name, nameErr := bundle.ParseName(parts[2])
	if keyErr != nil || nameErr != nil || len(key) != ids.EnvelopeKeyLength {
		return StoredBundle{}, false
	}
	return StoredBundle{ids.EnvelopeKey(key), name, object.Size}, a.GetBundleKey(ids.EnvelopeKey(key), name.String()) == object.Key
}
