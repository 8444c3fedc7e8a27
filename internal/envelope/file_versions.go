package envelope

import (
	"bytes"
	"slices"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
)

// fileVersion is one distinct content among an envelope's files.
type fileVersion struct {
	hash       ids.Hash
	nameDigest Term
	// replacedBy is the version of the step that replaced the file, or 0.
	replacedBy uint32
}

// fileVersions tracks which files a step can still replace. Its elements never change, so copies of a State can share it.
type fileVersions []fileVersion

// ReplacesFiles reports whether any file of r has the precondition Replaces.
func (r *Request) ReplacesFiles() bool { return slices.ContainsFunc(r.Files, (*File).hasPrecondition) }

func (f *File) hasPrecondition() bool { return len(f.Replaces) > 0 }

func (v fileVersions) findHash(hash []byte) int {
	return slices.IndexFunc(v, func(version fileVersion) bool { return bytes.Equal(version.hash[:], hash) })
}

// maxProbableBases covers the versions that several parallel signers leave.
const maxProbableBases = 6

// ListProbableBases returns the hashes of the files that file most probably extends: the one that it replaces, or
// the oldest and the newest with its name, or of all if none has it.
// It returns none for a file of the envelope, whose upload may have to replace lost copies.
func (s *State) ListProbableBases(file *File) (hashes [][]byte) {
	if s.files.findHash(file.GetSha256()) >= 0 {
		return nil
	}
	if replaced := file.GetReplaces(); len(replaced) > 0 {
		return [][]byte{replaced}
	}
	nameDigest := computeTerm([]byte(file.GetName()))
	hasSameName := func(version fileVersion) bool { return version.nameDigest == nameDigest }
	isNameKnown := slices.ContainsFunc(s.files, hasSameName)
	for index, version := range s.files {
		if !isNameKnown || hasSameName(version) {
			hashes = append(hashes, s.files[index].hash[:])
		}
	}
	if len(hashes) > maxProbableBases {
		return slices.Delete(hashes, 1, 1+len(hashes)-maxProbableBases)
	}
	return hashes
}

// checkPreconditions returns no permanent error, because a later step can add or restore the file.
func (v fileVersions) checkPreconditions(files []*File) *problem.Error {
	for fileIndex, file := range files {
		if !file.hasPrecondition() {
			continue
		}
		switch index := v.findHash(file.Replaces); {
		case index < 0:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which is not a file of the envelope", fileIndex, file.Replaces)
		case v[index].replacedBy != 0:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which step %d has already replaced", fileIndex, file.Replaces, v[index].replacedBy)
		}
	}
	return nil
}

// applyFiles returns the versions after a step. New content without Replaces replaces the earlier files of the same
// name, so that the precondition also detects the steps of clients that do not use it.
func (v fileVersions) applyFiles(files []*File, stepVersion uint32) fileVersions {
	if len(files) == 0 {
		return v
	}
	next := append(make(fileVersions, 0, len(v)+len(files)), v...)
	for _, file := range files {
		if !file.hasPrecondition() && v.findHash(file.Sha256) >= 0 {
			continue
		}
		added := fileVersion{nameDigest: computeTerm([]byte(file.Name))}
		copy(added.hash[:], file.Sha256)
		for index, earlier := range v {
			isReplaced := bytes.Equal(earlier.hash[:], file.Replaces) || !file.hasPrecondition() && file.Name != "" && earlier.nameDigest == added.nameDigest
			if isReplaced && earlier.replacedBy == 0 {
				next[index].replacedBy = stepVersion
			}
		}
		next = append(next, added)
	}
	// Content that the step adds again is current, so its earlier entry is dropped.
	additions := next[len(v):]
	kept := slices.DeleteFunc(next[:len(v)], func(earlier fileVersion) bool { return additions.findHash(earlier.hash[:]) >= 0 })
	return append(kept, additions...)
}
