package export

import (
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"serafin.example/store/internal/domain/envelope"
)

// maxEntryCount covers the files, their directory and the three JSON files.
const maxEntryCount = envelope.MaxFileCount + 4

// entry is a regular file of an export.
type entry struct {
	open func() (io.ReadCloser, error)
	size int64
	// isExtracted means that only the number in the name counts, because extraction can change the spelling of the rest.
	isExtracted bool
}

// entries holds the entries of an export by path.
type entries map[string]*entry

// addEntry refuses what could make another program show other content than was verified.
func (e entries) addEntry(path string, mode fs.FileMode, added *entry) error {
	name := strings.TrimPrefix(path, filesDirectory)
	switch {
	case !mode.IsRegular():
		return fmt.Errorf("entry %.200q is not a regular file", path)
	case strings.ContainsAny(name, `/\`):
		return fmt.Errorf("entry %.200q is in a directory that an export does not have", path)
	case e[path] != nil:
		return fmt.Errorf("entry %.200q occurs twice", path)
	case len(e) == maxEntryCount:
		return fmt.Errorf("the export has more than %d entries", maxEntryCount)
	}
	e[path] = added
	return nil
}

// takeFile removes a JSON file from e and returns its content.
func (e entries) takeFile(path string, maxSize int64) ([]byte, error) {
	file := e[path]
	if file == nil {
		return nil, fmt.Errorf("the export has no %s", path)
	}
	if file.size > maxSize {
		return nil, fmt.Errorf("%s exceeds %d bytes", path, maxSize)
	}
	delete(e, path)
	reader, err := file.open()
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	defer reader.Close()
	content := bytes.NewBuffer(make([]byte, 0, file.size+bytes.MinRead))
	switch size, err := content.ReadFrom(io.LimitReader(reader, file.size+1)); {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case size != file.size:
		return nil, fmt.Errorf("%s does not have its declared size of %d bytes", path, file.size)
	}
	return content.Bytes(), nil
}

// openEntries opens a ZIP file, or a directory into which one was extracted.
func openEntries(path string) (entries, io.Closer, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	}
	if info.IsDir() {
		root, err := os.OpenRoot(path)
		if err != nil {
			return nil, nil, err
		}
		listed, err := listDirectory(root)
		if err != nil {
			return nil, nil, errors.Join(err, root.Close())
		}
		return listed, root, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	listed, err := listZIP(file, info.Size())
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	return listed, file, nil
}

func listDirectory(root *os.Root) (entries, error) {
	listed := entries{}
	return listed, fs.WalkDir(root.FS(), ".", func(path string, child fs.DirEntry, err error) error {
		if err != nil || child.IsDir() && (path == "." || path+"/" == filesDirectory) {
			return err
		}
		info, err := root.Lstat(path)
		if err != nil {
			return err
		}
		return listed.addEntry(path, info.Mode(), &entry{open: func() (io.ReadCloser, error) { return root.Open(path) }, size: info.Size(), isExtracted: true})
	})
}

func listZIP(content io.ReaderAt, size int64) (entries, error) {
	reader, err := zip.NewReader(content, size)
	if err != nil {
		return nil, fmt.Errorf("the file is truncated or not an export: %w", err)
	}
	if err := checkLayout(content, uint64(size), reader.File); err != nil {
		return nil, fmt.Errorf("ZIP readers could extract different content from this file: %w\nVerify the original export, or extract this file and verify the directory", err)
	}
	listed := entries{}
	for _, file := range reader.File {
		if file.Name == filesDirectory {
			continue
		}
		open := func() (io.ReadCloser, error) { return openZIPEntry(file) }
		if err := listed.addEntry(file.Name, file.Mode(), &entry{open: open, size: int64(file.UncompressedSize64)}); err != nil {
			return nil, err
		}
	}
	return listed, nil
}
