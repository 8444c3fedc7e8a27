package inventory

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"serafin.example/store/internal/base/atomicfile"
)

// maxVerifiedTableBytes bounds the time of a start. Of the older tables it compares only the length, and
// Pebble verifies each block that it reads.
const maxVerifiedTableBytes = 64 << 20

// readBudget counts the table bytes that a start has read.
type readBudget int64

// reserveFile reports whether the start may read a file.
func (b *readBudget) reserveFile(name string, length int64) bool {
	if GetPebbleFileKind(name) != PebbleTable {
		return true
	}
	*b += readBudget(length)
	return *b <= maxVerifiedTableBytes
}

// Read decodes the inventory at path.
func Read(fileSystem vfs.FS, path string) (content *Content, err error) {
	data, err := atomicfile.ReadFile(fileSystem, path)
	if err == nil {
		content, err = decodeContent(data)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return content, nil
}

// ReleaseUnsyncedLogs drops the logs that have acknowledged nothing, as a power loss would. They have no
// fingerprint, so another node's log could stand in their place.
func (c *Content) ReleaseUnsyncedLogs() {
	for name, state := range c.files {
		if GetPebbleFileKind(name) == PebbleLog && state.length == 0 {
			c.files[name] = fileState{kind: kindObsoleteFile}
		}
	}
}

// Findings is the result of comparing a DB's directory with its inventory.
type Findings struct {
	// Damage is nil if the DB holds all that it has synced.
	Damage error
	// UnusableFiles names the files that are missing, obsolete, or not recognizably this DB's.
	UnusableFiles []string
	// IngestedSequences has the sequence of each ingested table, by name.
	IngestedSequences map[string]uint64
	// HasUnlistedFiles means that the inventory is older than the directory, or that files were added.
	HasUnlistedFiles bool
}

// VerifyFiles must precede pebble.Open, which takes a damaged log or manifest for a shorter one, and then
// deletes the tables that the lost part named.
func (c *Content) VerifyFiles(fileSystem vfs.FS, directory string) (findings Findings, err error) {
	names, err := ListPebbleFiles(fileSystem, directory)
	if err != nil {
		return findings, err
	}
	for _, name := range names {
		if _, isListed := c.files[name]; isListed || c.tornSlotCount > 0 || GetPebbleFileKind(name) == PebbleOptions {
			continue
		}
		findings.UnusableFiles = append(findings.UnusableFiles, name)
		// Only the manifest makes Pebble read a table.
		if GetPebbleFileKind(name) != PebbleTable {
			findings.HasUnlistedFiles, findings.Damage = true, errors.Join(findings.Damage, fmt.Errorf("%s is not in the inventory", name))
		}
	}
	if !findings.HasUnlistedFiles {
		findings.UnusableFiles = nil // A power loss may have dropped the slots of the newest tables.
	}
	var budget readBudget
	findings.IngestedSequences = map[string]uint64{}
	for _, name := range slices.Backward(slices.SortedFunc(maps.Keys(c.files), ComparePebbleFileNames)) {
		isUsable, err := c.files[name].verifyFile(fileSystem, fileSystem.PathJoin(directory, name), &budget)
		if atomicfile.IsDamage(err) {
			findings.Damage = errors.Join(findings.Damage, fmt.Errorf("%s: %w", name, err))
		} else if err != nil {
			return findings, err
		}
		if sequence := c.files[name].sequence; sequence > 0 {
			findings.IngestedSequences[name] = sequence
		}
		if !isUsable {
			findings.UnusableFiles = append(findings.UnusableFiles, name)
		}
	}
	return findings, nil
}

func (expected fileState) verifyFile(fileSystem vfs.FS, path string, budget *readBudget) (isUsable bool, err error) {
	if expected.kind != kindDurableFile {
		return expected.kind == kindNewFile, nil
	}
	info, err := fileSystem.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, errors.New("the file is missing")
	} else if err != nil {
		return true, err
	}
	name := fileSystem.PathBase(path)
	kind, actual := GetPebbleFileKind(name), expected.fingerprint
	if expected.contentHash != 0 && budget.reserveFile(name, expected.length) {
		actual, err = readFingerprint(fileSystem, path, expected.length)
	}
	switch _, isErrno := errors.AsType[syscall.Errno](err); {
	case isErrno:
		return true, err // A failed read does not show that the file is foreign.
	case err != nil:
	case info.Size() < expected.length || kind == PebbleTable && info.Size() != expected.length:
		err = fmt.Errorf("the file has %d bytes, expected %d", info.Size(), expected.length)
	case actual != expected.fingerprint:
		err = errors.New("the content has changed")
	default:
		return true, nil
	}
	// All tables end alike, and all manifests start alike.
	isOwnLog := kind == PebbleLog && (actual.headHash == expected.headHash || actual.tailHash == expected.tailHash)
	return isOwnLog || kind == PebbleTable && info.Size() == expected.length, err
}

// adoptFiles returns the states of the files in directory, which VerifyFiles has accepted. It removes the
// files that Pebble would parse but does not need, so that their damage is harmless.
func (c *Content) adoptFiles(fileSystem vfs.FS, directory string) (map[string]fileState, error) {
	names, err := ListPebbleFiles(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	var budget readBudget
	states := map[string]fileState{}
	for _, name := range slices.Backward(names) {
		path := fileSystem.PathJoin(directory, name)
		switch kind, state := GetPebbleFileKind(name), c.files[name]; {
		case kind == PebbleOptions || kind == PebbleLog && state.kind == kindObsoleteFile:
			err = fileSystem.Remove(path)
		case kind == PebbleTable && state.kind == kindDurableFile:
			states[name] = state
		default:
			states[name], err = adoptFile(fileSystem, path, &budget)
		}
		if err != nil {
			return nil, err
		}
	}
	return states, atomicfile.SyncPath(fileSystem, directory)
}

func adoptFile(fileSystem vfs.FS, path string, budget *readBudget) (fileState, error) {
	info, err := fileSystem.Stat(path)
	// After a crash of the process alone, the end of the file may be in the page cache only.
	if err = errors.Join(err, atomicfile.SyncPath(fileSystem, path)); err != nil {
		return fileState{}, err
	}
	state := fileState{kind: kindDurableFile, fingerprint: fingerprint{length: info.Size()}}
	if budget.reserveFile(fileSystem.PathBase(path), state.length) {
		state.fingerprint, err = readFingerprint(fileSystem, path, state.length)
	}
	return state, err
}
