package repository

import (
	"bufio"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"serafin.example/store/internal/base/ids"
)

const (
	segmentsPrefix = "inventory/"
	// A segment below minSegmentSize is always merged with the next one.
	minSegmentSize = 16 << 10
	maxLineLength  = 16 << 20
	// amendmentField follows the key in the line of an amendment, and deletionPrefix precedes each of its deletedNames.
	amendmentField, deletionPrefix = "+", "-"
)

// Section names a part of the inventory: the envelopes of one shard, the policies, or the references of shared roots.
type Section string

const (
	policySection    Section = "policies"
	referenceSection Section = "references"
)

func getShardSection(shard ids.Shard) Section { return Section(strconv.Itoa(int(shard))) }

// Segment is an immutable object with one line for each directory, in ascending order. A later segment's line replaces or amends an earlier one's.
type Segment struct {
	ObjectKey string `json:"object_key"`
	Size      int64  `json:"size"`
}

// directory holds the sorted names of the objects of one envelope or policy. No string contains white space.
type directory struct {
	key   string
	names []string
	// An amendment keeps the names of the earlier lines, except deletedNames. So a run drops no name that it has not seen.
	isAmendment  bool
	deletedNames []string
}

func (d directory) formatLine() string {
	fields := []string{d.key}
	if d.isAmendment {
		fields = append(fields, amendmentField)
	}
	for _, name := range d.deletedNames {
		fields = append(fields, deletionPrefix+name)
	}
	return strings.Join(append(fields, d.names...), " ") + "\n"
}

func parseLine(line string) directory {
	fields := strings.Split(line, " ")
	parsed := directory{key: fields[0]}
	for _, field := range fields[1:] {
		if name, isDeleted := strings.CutPrefix(field, deletionPrefix); isDeleted {
			parsed.deletedNames = append(parsed.deletedNames, name)
		} else if field == amendmentField {
			parsed.isAmendment = true
		} else {
			parsed.names = append(parsed.names, field)
		}
	}
	return parsed
}

// applyLine returns one line with the effect of d and then later. d may be the zero value.
func (d directory) applyLine(later directory) directory {
	if d.key == "" || !later.isAmendment {
		return later
	}
	d.names = uniteNames(subtractNames(d.names, later.deletedNames), later.names)
	if d.isAmendment {
		d.deletedNames = subtractNames(uniteNames(d.deletedNames, later.deletedNames), d.names)
	}
	return d
}

// uniteNames returns a new, sorted slice.
func uniteNames(names, added []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(names, added))))
}

// subtractNames returns a new slice.
func subtractNames(names, removed []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(removed, name) })
}

type directories = iter.Seq2[directory, error]

func parseDirectories(source io.Reader) directories {
	return func(yield func(directory, error) bool) {
		lines := bufio.NewScanner(source)
		for lines.Buffer(nil, maxLineLength); lines.Scan(); {
			if !yield(parseLine(lines.Text()), nil) {
				return
			}
		}
		if lines.Err() != nil {
			yield(directory{}, lines.Err())
		}
	}
}

// zipDirectories yields, for each key of the sorted sources, the directory of each source. A source without that key has the zero value.
func zipDirectories(sources ...directories) iter.Seq2[[]directory, error] {
	return func(yield func([]directory, error) bool) {
		readers := make([]func() (directory, error, bool), len(sources))
		for index, source := range sources {
			var stop func()
			readers[index], stop = iter.Pull2(source)
			defer stop()
		}
		heads, lowestKey := make([]directory, len(sources)), ""
		for {
			previousKey := lowestKey
			lowestKey = ""
			for index := range heads {
				if heads[index].key == previousKey {
					var err error
					if heads[index], err, _ = readers[index](); err != nil {
						yield(nil, err)
						return
					}
				}
				if key := heads[index].key; key != "" && (lowestKey == "" || key < lowestKey) {
					lowestKey = key
				}
			}
			row := make([]directory, len(heads))
			for index, head := range heads {
				if head.key == lowestKey {
					row[index] = head
				}
			}
			if lowestKey == "" || !yield(row, nil) {
				return
			}
		}
	}
}

// mergeDirectories takes the oldest source first.
func mergeDirectories(sources ...directories) directories {
	return func(yield func(directory, error) bool) {
		for row, err := range zipDirectories(sources...) {
			var merged directory
			for _, line := range row {
				if line.key != "" {
					merged = merged.applyLine(line)
				}
			}
			if !yield(merged, err) {
				return
			}
		}
	}
}

// loadedSegments holds the content of segments, which a concurrent run may delete from the store.
type loadedSegments []*spool

func (l loadedSegments) listSources() (sources []directories) {
	for _, content := range l {
		sources = append(sources, parseDirectories(content.newReader(0, content.size)))
	}
	return sources
}

func (l loadedSegments) releaseStorage() {
	for _, content := range l {
		content.releaseStorage()
	}
}

func (r *Repository) copySegment(ctx context.Context, segment Segment, destination io.Writer) error {
	return r.readNamedObject(ctx, segment.ObjectKey, func(content io.Reader) error {
		_, err := io.Copy(destination, content)
		return err
	})
}

// loadSegments returns the intact segments, also with an error. The caller must call releaseStorage.
func (r *Repository) loadSegments(ctx context.Context, segments []Segment) (loaded loadedSegments, damage error) {
	for _, segment := range segments {
		content := &spool{}
		err := r.copySegment(ctx, segment, content)
		if err == nil {
			loaded = append(loaded, content)
			continue
		}
		if content.releaseStorage(); !errors.Is(err, ErrDamaged) {
			return loaded, err
		}
		damage = cmp.Or(damage, err)
	}
	return loaded, damage
}

// appendSegment merges changes with the last segments while those are at most twice as large, so each line is rewritten O(log n) times.
func (r *Repository) appendSegment(ctx context.Context, section Section, segments []Segment, changes map[string]directory) ([]Segment, error) {
	var added strings.Builder
	for _, key := range slices.Sorted(maps.Keys(changes)) {
		added.WriteString(changes[key].formatLine())
	}
	keptCount := len(segments)
	for size := int64(added.Len()); keptCount > 0 && segments[keptCount-1].Size <= max(2*size, minSegmentSize); keptCount-- {
		size += segments[keptCount-1].Size
	}
	loaded, err := r.loadSegments(ctx, segments[keptCount:])
	defer loaded.releaseStorage()
	if err != nil {
		return nil, err
	}
	var content spool
	defer content.releaseStorage()
	writer := bufio.NewWriter(&content)
	for merged, err := range mergeDirectories(append(loaded.listSources(), parseDirectories(strings.NewReader(added.String())))...) {
		if keptCount == 0 {
			merged.isAmendment, merged.deletedNames = false, nil
		}
		if err == nil {
			_, err = writer.WriteString(merged.formatLine())
		}
		if err != nil {
			return nil, err
		}
	}
	if err := writer.Flush(); err != nil {
		return nil, err
	}
	segment := Segment{ObjectKey: fmt.Sprintf("%s%s/%s", segmentsPrefix, section, rand.Text()), Size: content.size}
	return append(slices.Clone(segments[:keptCount]), segment), r.putNamedObject(ctx, segment.ObjectKey, content.size, content.newReader(0, content.size))
}
