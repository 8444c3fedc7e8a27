package envelope

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// ReplacesFiles reports whether any file of r has the precondition Replaces.
func (r *Request) ReplacesFiles() bool { return slices.ContainsFunc(r.Files, (*File).hasPrecondition) }

func (f *File) hasPrecondition() bool { return len(f.Replaces) > 0 }

// changesVersion is false for a precondition that only requires the file itself to be current.
func (f *File) changesVersion() bool {
	return f.hasPrecondition() && !bytes.Equal(f.Replaces, f.Sha256)
}

// CheckReplacedFiles returns nil if each file that r replaces is current, and r hides no current version behind a replaced one. filesByVersion
// yields the files of the envelope's steps in order. The error is not permanent, because a later step can add or restore the file.
func (s *State) CheckReplacedFiles(r *Request, limits *Limits, filesByVersion iter.Seq2[uint32, []*File]) *problem.Error {
	versions := fileVersions{tracksReattachedFiles: limits.GetTracksReattachedFiles()}
	if !r.ReplacesFiles() && (!versions.tracksReattachedFiles || len(r.Files) == 0 || s.preconditionHash == 0) {
		return nil
	}
	versions.replacedBy, versions.hashesByName, versions.isNameGuarded = map[ids.Hash]replacement{}, map[string][]ids.Hash{}, map[string]bool{}
	for stepVersion, stepFiles := range filesByVersion {
		versions.applyFiles(stepFiles, stepVersion)
	}
	for index, file := range r.Files {
		if !file.hasPrecondition() {
			continue
		}
		switch replaced, isKnown := versions.replacedBy[toHash(file.Replaces)]; {
		case !isKnown:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which is not a file of the envelope", index, file.Replaces)
		case replaced.successor != nil:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which %s", index, file.Replaces, replaced)
		}
	}
	if !versions.tracksReattachedFiles {
		return nil
	}
	versions.applyFiles(r.Files, s.GetVersion()+1)
	return versions.checkLastFiles(r.Files)
}

// replacement is zero for content that is current.
type replacement struct {
	stepVersion uint32
	successor   *File
}

func (r replacement) String() string {
	return fmt.Sprintf("step %d has already replaced by %q with sha256 %x", r.stepVersion, r.successor.Name, r.successor.Sha256)
}

// fileVersions is the fold of an envelope's files. It is no part of State, so that only envelopes with a precondition pay for it.
type fileVersions struct {
	tracksReattachedFiles bool
	replacedBy            map[ids.Hash]replacement
	// hashesByName lists the contents that the next new file of each name replaces.
	hashesByName map[string][]ids.Hash
	// isNameGuarded is true once a file of that name has replaced another by its precondition.
	isNameGuarded map[string]bool
}

// applyFiles lets new content without Replaces replace the earlier files of the same name, so that the precondition
// also detects the steps of clients that do not use it. So does the name's earlier content, if no precondition protects its successor.
func (v fileVersions) applyFiles(files []*File, stepVersion uint32) {
	var added, reattached []*File
	for _, file := range files {
		hash := toHash(file.Sha256)
		replaced, isKnown := v.replacedBy[hash]
		isReverted := v.tracksReattachedFiles && replaced.successor != nil && !replaced.successor.hasPrecondition() &&
			!v.isNameGuarded[file.Name] && slices.Contains(v.hashesByName[file.Name], hash)
		switch {
		case file.changesVersion(), file.hasPrecondition() && !v.tracksReattachedFiles:
			v.markReplaced(toHash(file.Replaces), replacement{stepVersion, file})
			v.isNameGuarded[file.Name] = true
		case isKnown && (file.hasPrecondition() || !isReverted || file.Name == ""):
			reattached = append(reattached, file)
			continue
		case file.Name != "":
			for _, earlier := range v.hashesByName[file.Name] {
				v.markReplaced(earlier, replacement{stepVersion, file})
			}
			if !v.tracksReattachedFiles {
				delete(v.hashesByName, file.Name)
			}
		}
		added = append(added, file)
	}
	for _, file := range added {
		v.replacedBy[toHash(file.Sha256)] = replacement{}
	}
	if v.tracksReattachedFiles {
		added = append(added, reattached...)
	}
	for _, file := range added {
		v.hashesByName[file.Name] = append(v.hashesByName[file.Name], toHash(file.Sha256))
	}
}

func (v fileVersions) isCurrent(hash ids.Hash) bool { return v.replacedBy[hash].successor == nil }

func (v fileVersions) markReplaced(hash ids.Hash, by replacement) {
	if v.isCurrent(hash) {
		v.replacedBy[hash] = by
	}
}

// checkLastFiles takes the files of the last step. Signers take the last file of a name for its current version.
func (v fileVersions) checkLastFiles(files []*File) *problem.Error {
	isChecked := map[string]bool{"": true}
	for index, file := range slices.Backward(files) {
		hash := toHash(file.Sha256)
		if !isChecked[file.Name] && v.isNameGuarded[file.Name] && !v.isCurrent(hash) && slices.ContainsFunc(v.hashesByName[file.Name], v.isCurrent) {
			return problem.Errorf(problem.VersionConflict, "files[%d] would become the newest version of %q, but %s; attach it under another name", index, file.Name, v.replacedBy[hash])
		}
		isChecked[file.Name] = true
	}
	return nil
}

// toHash accepts any length, because no step hash protects Replaces in a restored record.
func toHash(value []byte) (hash ids.Hash) {
	copy(hash[:], value)
	return hash
}
