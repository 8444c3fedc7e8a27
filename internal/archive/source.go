package archive

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"

	"serafin.example/store/internal/envelope"
)

// maxEntryCount covers the files, their directory and the three JSON files.
const maxEntryCount = envelope.MaxFileCount + 4

// entries maps the path of each regular file of an export to a function that opens it.
type entries map[string]func() (io.ReadCloser, error)

// addEntry refuses what could make another program show other content than was verified.
func (e entries) addEntry(path string, mode fs.FileMode, open func() (io.ReadCloser, error)) error {
	name := strings.TrimPrefix(path, filesDirectory)
	switch {
	case mode.IsDir() && (path == "." || strings.TrimSuffix(path, "/")+"/" == filesDirectory):
		return nil
	case !mode.IsRegular():
		return fmt.Errorf("entry %.200q is not a regular file", path)
	case strings.ContainsAny(name, `/\`):
		return fmt.Errorf("entry %.200q is in a directory that an export does not have", path)
	case e[path] != nil:
		return fmt.Errorf("entry %.200q occurs twice", path)
	case len(e) == maxEntryCount:
		return fmt.Errorf("the export has more than %d entries", maxEntryCount)
	}
	e[path] = open
	return nil
}

// takeFile removes a JSON file from e and returns its content.
func (e entries) takeFile(path string, maxSize int64) ([]byte, error) {
	open := e[path]
	if open == nil {
		return nil, fmt.Errorf("the export has no %s", path)
	}
	delete(e, path)
	reader, err := open()
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	defer reader.Close()
	data, err := io.ReadAll(io.LimitReader(reader, maxSize+1))
	switch {
	case err != nil:
		return nil, fmt.Errorf("read %s: %w", path, err)
	case int64(len(data)) > maxSize:
		return nil, fmt.Errorf("%s exceeds %d bytes", path, maxSize)
	}
	return data, nil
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
	return listed, fs.WalkDir(root.FS(), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		return listed.addEntry(path, entry.Type(), func() (io.ReadCloser, error) { return root.Open(path) })
	})
}

func listZIP(content io.ReaderAt, size int64) (entries, error) {
	reader, err := zip.NewReader(content, size)
	if err != nil {
		return nil, fmt.Errorf("the file is truncated or not an export: %w", err)
	}
	listed := entries{}
	for _, file := range reader.File {
		if err := listed.addEntry(file.Name, file.Mode(), file.Open); err != nil {
			return nil, err
		}
	}
	return listed, nil
}
