package cli

import (
	"fmt"

	"serafin.example/store/client"
)

// setReplacedHashes pairs each of replacedFiles, a SHA-256 or a path, with the element of files at the same index.
func setReplacedHashes(files []client.File, replacedFiles []string) error {
	if len(replacedFiles) > len(files) {
		return fmt.Errorf("--replaces occurs %d times, but the action has %d files; pass each new version as a --file", len(replacedFiles), len(files))
	}
	for index, hashOrPath := range replacedFiles {
		if hash, err := client.ParseHash(hashOrPath); err == nil && hash != (client.Hash{}) {
			files[index].Replaces = hash
			continue
		}
		opened, err := openFiles([]string{hashOrPath})
		if err != nil {
			return fmt.Errorf("--replaces %q is neither a file's SHA-256 nor a readable file: %w", hashOrPath, err)
		}
		files[index].Replaces = opened.files[0].SHA256
		opened.closeAll()
	}
	return nil
}
