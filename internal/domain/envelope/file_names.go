package envelope

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

const (
	// maxUnabbreviatedNameSize is the size in bytes up to which abbreviateFileNames keeps a name.
	maxUnabbreviatedNameSize = 255
	abbreviatedPrefixSize    = 64
)

// StripText returns the part of r that CheckReplacedFiles reads, in a size that does not depend on r's text.
func (r *Request) StripText() *Request {
	return &Request{Type: r.Type, Files: abbreviateFileNames(r.Files)}
}

// abbreviateFileNames replaces each long name by its beginning and its SHA-256, and does not modify files. Two results are equal only
// if the names are, because a result is not UTF-8 and so no client's name. A second call changes nothing.
func abbreviateFileNames(files []*File) []*File {
	hasLongName := func(file *File) bool { return len(file.Name) > maxUnabbreviatedNameSize }
	if !slices.ContainsFunc(files, hasLongName) {
		return files
	}
	files = slices.Clone(files)
	for index, file := range files {
		if hasLongName(file) {
			name := fmt.Sprintf("%s...\xff%x", file.Name[:abbreviatedPrefixSize], sha256.Sum256([]byte(file.Name)))
			files[index] = &File{Name: name, Sha256: file.Sha256, Size: file.Size, Replaces: file.Replaces}
		}
	}
	return files
}
