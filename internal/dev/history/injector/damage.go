package injector

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/dev/history"
)

// DamageKind is what happens to one file of a data directory.
type DamageKind string

// The kinds of damage. Old takes the file from the target's snapshot, and Foreign from another data directory.
const (
	Flipped   DamageKind = "flipped"
	Truncated DamageKind = "truncated"
	Deleted   DamageKind = "deleted"
	Old       DamageKind = "old"
	Foreign   DamageKind = "foreign"
)

// Damage favors the first headerSize and the last tailSize bytes of a file's content.
const headerSize, tailSize = 64, 16 << 10

var (
	damageKinds = []DamageKind{Flipped, Truncated, Deleted, Old, Foreign}
	// serialPattern matches the numbers and hashes that distinguish the files of one type.
	serialPattern = regexp.MustCompile(`\b[0-9a-f]+\b`)
)

// FileDamage describes damage without naming a file, so that it also covers the files that a later version adds.
type FileDamage struct {
	Kind DamageKind
	// Seed selects the type of file, which is the same on every disk that has it, the file and the offset.
	Seed uint64
	// Extension restricts the choice to files with that extension, unless it is empty.
	Extension string
	// ForeignDirectory is the source of Foreign.
	ForeignDirectory string
}

// drawFileDamage favors a node's write-ahead logs, which hold the newest steps.
func drawFileDamage(random *rand.Rand, target string) FileDamage {
	damage := FileDamage{Kind: pickUniform(random, damageKinds...), Seed: random.Uint64()}
	if target != history.Witness {
		damage.Extension = pickUniform(random, "", "", ".log")
	}
	return damage
}

// damageFile damages a file of a node or the witness, which may be running. The fault lasts until the caller ends it.
// It returns the file's path in the data directory, or "" if no file suits damage.
func (i *Injector) damageFile(target string, damage FileDamage) (path string, err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	fault := history.Fault{Kind: history.Damage, Target: target, Interval: history.Interval{Start: i.recorder.GetTime(), End: history.Forever}}
	err = i.applyToDisks(target, func(dataDirectory string) (err error) {
		path, fault.Detail, err = damage.applyToDirectory(dataDirectory)
		return err
	})
	if path != "" {
		i.recorder.AddFault(fault)
	}
	return path, err
}

func (d FileDamage) applyToDirectory(dataDirectory string) (path, description string, err error) {
	random := rand.New(rand.NewPCG(d.Seed, 0))
	sourceDirectory := map[DamageKind]string{Old: dataDirectory + snapshotSuffix, Foreign: d.ForeignDirectory}[d.Kind]
	paths := slices.DeleteFunc(listFiles(dataDirectory), func(path string) bool {
		info, err := os.Stat(filepath.Join(cmp.Or(sourceDirectory, dataDirectory), path))
		return err != nil || info.Size() == 0 && d.Kind != Deleted || d.Extension != "" && filepath.Ext(path) != d.Extension
	})
	if len(paths) == 0 {
		return "", "", nil
	}
	random.Shuffle(len(paths), func(first, second int) { paths[first], paths[second] = paths[second], paths[first] })
	hashType := func(path string) uint64 { return xxh3.HashStringSeed(serialPattern.ReplaceAllString(path, ""), d.Seed) }
	path = slices.MinFunc(paths, func(first, second string) int { return cmp.Compare(hashType(first), hashType(second)) })
	description = fmt.Sprint(d.Kind, " ", path)
	switch fullPath := filepath.Join(dataDirectory, path); d.Kind {
	case Deleted:
		err = os.Remove(fullPath)
	case Old, Foreign:
		err = replaceFile(filepath.Join(sourceDirectory, path), fullPath)
	default:
		var offset int64
		if offset, err = drawOffset(random, fullPath); err == nil {
			description += fmt.Sprint(" at offset ", offset)
			err = map[DamageKind]func(string, int64) error{Flipped: FlipBit, Truncated: os.Truncate}[d.Kind](fullPath, offset)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return "", "", nil // A running process has removed the file.
	}
	return path, description, err
}

// listFiles returns the paths of all files relative to directory. It skips those that a running process removes meanwhile.
func listFiles(directory string) (paths []string) {
	_ = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return nil
	})
	return paths
}

// replaceFile gives destination a new inode with the content of source.
func replaceFile(source, destination string) error {
	content, err := os.ReadFile(source)
	if err == nil {
		err = os.Remove(destination)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(destination, content, 0o600)
}

// drawOffset ignores the zeros at the end of a preallocated file.
func drawOffset(random *rand.Rand, path string) (int64, error) {
	content, err := os.ReadFile(path)
	size := max(int64(len(bytes.TrimRight(content, "\x00"))), 1)
	return pickUniform(random, random.Int64N(min(size, headerSize)), random.Int64N(size), size-1-random.Int64N(min(size, tailSize))), err
}

// FlipBit inverts the lowest bit of the byte at offset of the file at path.
func FlipBit(path string, offset int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var value [1]byte
	if _, err = file.ReadAt(value[:], offset); err == nil {
		value[0] ^= 1
		_, err = file.WriteAt(value[:], offset)
	}
	return errors.Join(err, file.Close())
}
