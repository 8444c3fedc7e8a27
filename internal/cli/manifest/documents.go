package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
)

// Directory opens the documents of a manifest. A manifest may come from another company, so no path in it, and
// no symbolic link, can lead out of the directory.
type Directory struct {
	root *os.Root
	path string
}

// OpenDirectory opens the directory to which paths are relative. The caller must call Close.
func OpenDirectory(path string) (*Directory, error) {
	absolutePath, err := findAbsolutePath(path)
	if err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(path)
	return &Directory{root, absolutePath}, err
}

// findAbsolutePath resolves ".." as the kernel does. filepath.Abs removes it lexically, also after a symbolic link.
func findAbsolutePath(path string) (string, error) {
	if !slices.Contains(strings.Split(path, "/"), "..") {
		return filepath.Abs(path)
	}
	if !filepath.IsAbs(path) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		path = workingDirectory + "/" + path
	}
	return filepath.EvalSymlinks(path)
}

// Close releases the directory.
func (d *Directory) Close() error { return d.root.Close() }

// hashDocuments returns one file for each document. Their content is open until closeFiles is called, also after an error.
func (d *Directory) hashDocuments(documents []document) (files []client.File, err error) {
	for index, listed := range documents {
		if listed.Path == "" {
			files = append(files, client.File{Name: listed.Name, SHA256: *listed.SHA256})
			continue
		}
		file, err := d.hashDocument(listed)
		if err != nil {
			if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
				err = pathErr.Err
			}
			return files, fmt.Errorf("documents[%d].path %.200q in %s: %w", index, listed.Path, d.path, err)
		}
		files = append(files, file)
	}
	return files, nil
}

func (d *Directory) hashDocument(listed document) (file client.File, err error) {
	path := listed.Path
	if filepath.IsAbs(path) {
		if path, err = d.findRelativePath(path); err != nil {
			return file, err
		}
	}
	// Without O_NONBLOCK the open of a named pipe would wait for a writer.
	handle, err := d.root.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return file, err
	}
	defer func() {
		if err != nil {
			_ = handle.Close() // The file was only read.
		}
	}()
	info, err := handle.Stat()
	switch {
	case err != nil:
		return file, err
	case !info.Mode().IsRegular():
		return file, errors.New("not a regular file")
	case info.Size() > storeapi.MaxFileSize:
		return file, fmt.Errorf("the file has %d bytes; the limit is %d MiB", info.Size(), storeapi.MaxFileSize>>20)
	}
	if file, err = client.NewFileFromReader(listed.Name, handle, info.Size()); err == nil && listed.SHA256 != nil && file.SHA256 != *listed.SHA256 {
		err = fmt.Errorf("the file has the SHA-256 %s, but the line states %s", file.SHA256, listed.SHA256)
	}
	return file, err
}

// findRelativePath takes an absolute path, which may reach the directory through other symbolic links than d.path.
// It removes the longest prefix that is the directory, if there is one.
func (d *Directory) findRelativePath(path string) (string, error) {
	rootInfo, err := d.root.Stat(".")
	if err != nil {
		return "", err
	}
	relativePath := path
	for index, character := range path {
		if character != '/' {
			continue
		}
		info, err := os.Stat(path[:index+1])
		if isSystemFailure(err) {
			return "", err
		} else if err != nil {
			break
		}
		if os.SameFile(info, rootInfo) {
			relativePath = cmp.Or(strings.TrimLeft(path[index:], "/"), ".")
		}
	}
	return relativePath, nil
}

func closeFiles(files []client.File) {
	for _, file := range files {
		if handle, isOpen := file.Content.(*os.File); isOpen {
			_ = handle.Close() // The file was only read.
		}
	}
}
