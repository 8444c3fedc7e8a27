package envelope

import (
	"iter"
	"slices"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
)

// ReplacesFiles reports whether any file of r has the precondition Replaces.
func (r *Request) ReplacesFiles() bool { return slices.ContainsFunc(r.Files, (*File).hasPrecondition) }

func (f *File) hasPrecondition() bool { return len(f.Replaces) > 0 }

// CheckReplacedFiles returns nil if each file that r replaces is current. filesByVersion yields the files of the envelope's
// steps in order. The error is not permanent, because a later step can add or restore the file.
func (r *Request) CheckReplacedFiles(filesByVersion iter.Seq2[uint32, []*File]) *problem.Error {
	if !r.ReplacesFiles() {
		return nil
	}
	versions := fileVersions{replacedBy: map[ids.Hash]uint32{}, hashesByName: map[string][]ids.Hash{}}
	for stepVersion, stepFiles := range filesByVersion {
		versions.applyFiles(stepFiles, stepVersion)
	}
	for index, file := range r.Files {
		if !file.hasPrecondition() {
			continue
		}
		switch stepVersion, isKnown := versions.replacedBy[toHash(file.Replaces)]; {
		case !isKnown:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which is not a file of the envelope", index, file.Replaces)
		case stepVersion != 0:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which step %d has already replaced", index, file.Replaces, stepVersion)
		}
	}
	return nil
}

// fileVersions is the fold of an envelope's files. It is no part of State, so that only requests with a precondition pay for it.
type fileVersions struct {
	// replacedBy has the version of the step that replaced each content, or 0 if the content is current.
	replacedBy map[ids.Hash]uint32
	// hashesByName lists the contents that the next new file of each name replaces.
	hashesByName map[string][]ids.Hash
}

// applyFiles lets new content without Replaces replace the earlier files of the same name, so that the precondition
// also detects the steps of clients that do not use it.
func (v fileVersions) applyFiles(files []*File, stepVersion uint32) {
	var added []*File
	for _, file := range files {
		_, isKnown := v.replacedBy[toHash(file.Sha256)]
		switch {
		case file.hasPrecondition():
			v.markReplaced(toHash(file.Replaces), stepVersion)
		case isKnown:
			continue
		case file.Name != "":
			for _, hash := range v.hashesByName[file.Name] {
				v.markReplaced(hash, stepVersion)
			}
			delete(v.hashesByName, file.Name)
		}
		added = append(added, file)
	}
	for _, file := range added {
		hash := toHash(file.Sha256)
		v.replacedBy[hash], v.hashesByName[file.Name] = 0, append(v.hashesByName[file.Name], hash)
	}
}

func (v fileVersions) markReplaced(hash ids.Hash, stepVersion uint32) {
	if v.replacedBy[hash] == 0 {
		v.replacedBy[hash] = stepVersion
	}
}

// toHash accepts any length, because no step hash protects Replaces in a restored record.
func toHash(value []byte) (hash ids.Hash) {
	copy(hash[:], value)
	return hash
}
