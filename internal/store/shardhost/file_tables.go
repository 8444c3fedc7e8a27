package shardhost

import (
	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/shard"
)

func parseFileTable(encoded []byte) (files []shard.StoredFile) {
	table, _ := bundle.ParseFileTable(encoded) // nil after an error
	for _, file := range table {
		if !file.IsExternal() {
			files = append(files, shard.StoredFile{Hash: file.Hash, Size: file.Size, RootHash: file.Root.Hash, RootSize: file.Root.Size, RootOffset: file.Offset})
		}
	}
	return files
}

// NewLocatorIndex reads the locators in the rows of one shard.
func NewLocatorIndex(rows shard.Reader) *shard.LocatorIndex {
	return shard.NewLocatorIndex(rows, parseFileTable)
}

// GetBundleFile takes a valid location.
func GetBundleFile(location *shard.FileLocation) bundle.File {
	return bundle.File{
		Content: bundle.Content{Hash: ids.FileKey(location.FileKey).GetHash(), Size: location.Size},
		Root:    bundle.Content{Hash: ids.Hash(location.RootHash), Size: location.RootSize}, Offset: location.RootOffset,
	}
}
