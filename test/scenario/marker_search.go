package scenario

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// FindMarkerFiles returns the files under path that contain any of markers. It skips files that are deleted meanwhile.
// Markers must be random, so that the compression of tables leaves them as they are.
func FindMarkerFiles(fileSystem vfs.FS, path string, markers ...[]byte) (paths []string) {
	visitFiles(fileSystem, path, func(path string, content []byte) {
		if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(content, marker) }) {
			paths = append(paths, path)
		}
	})
	return paths
}

func visitFiles(fileSystem vfs.FS, path string, visit func(path string, content []byte)) {
	if info, err := fileSystem.Stat(path); err != nil || !info.IsDir() {
		content, _ := atomicfile.ReadFile(fileSystem, path)
		visit(path, content)
		return
	}
	names, _ := fileSystem.List(path)
	for _, name := range names {
		visitFiles(fileSystem, fileSystem.PathJoin(path, name), visit)
	}
}
