package pack

import (
	"os"
	"path/filepath"
)

// ListPackCopies returns the key and the form of each intact copy in the log pack at path, including deleted
// ones. It returns nil for any other file, and needs no Store.
func ListPackCopies(path string) (copies []Copy, err error) {
	id, isLogPack := parseLogPackName(filepath.Base(path))
	if !isLogPack {
		return nil, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	_, err = scanRecords(file, id.marker, preambleLength, func(h *header, _ int64, _ []byte) error {
		if h.kind == kindFile || h.kind == kindStreamed {
			copies = append(copies, Copy{h.key, Info{Form: h.form}})
		}
		return nil
	})
	return copies, err
}
