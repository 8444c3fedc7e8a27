package envelope

import (
	"bytes"
	"cmp"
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

// CheckReplacedFiles returns nil if each file that r replaces is current, and r hides no current version behind a replaced one. requestsByVersion
// yields, in order, the envelope's steps that have files. The error is not permanent, because a later step can add or restore the file.
func (s *State) CheckReplacedFiles(r *Request, limits *Limits, requestsByVersion iter.Seq2[uint32, *Request]) *problem.Error {
	versions := fileVersions{tracksReattachedFiles: limits.GetTracksReattachedFiles()}
	if !r.ReplacesFiles() && (!versions.tracksReattachedFiles || len(r.Files) == 0 || !s.hasPreconditions) {
		return nil
	}
	versions.replacedBy, versions.replacedUnderName = map[ids.Hash]replacement{}, map[ids.Hash]map[string]replacement{}
	versions.contentsByName, versions.isNameGuarded = map[string][]ids.Hash{}, map[string]bool{}
	versions.documentNames, versions.isInitialName, versions.isShownCopy = map[ids.Hash][]string{}, map[string]bool{}, map[ids.Hash]bool{}
	versions.hasOnlyLaterNames, versions.firstStepVersions, versions.newestByName = map[ids.Hash]bool{}, map[ids.Hash]uint32{}, map[string]replacement{}
	versions.beganAsCopy, versions.isCopyName = map[ids.Hash]bool{}, map[string]bool{}
	versions.hasSignedCopy, versions.copySources = map[string]bool{}, map[ids.Hash]ids.Hash{}
	// The result must not depend on which of the requests the caller has stripped.
	for stepVersion, request := range requestsByVersion {
		versions.applyFiles(request.StripText(), stepVersion)
	}
	r = r.StripText()
	for index, file := range r.Files {
		if !file.hasPrecondition() {
			continue
		}
		_, isKnown := versions.replacedBy[toHash(file.Replaces)]
		switch replaced := versions.getReplacement(toHash(file.Replaces), file.Name); {
		case !isKnown:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which is not a file of the envelope", index, file.Replaces)
		case replaced.successor != nil:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, which %s", index, file.Replaces, replaced)
		case versions.mayNameEarlierVersion(file) && versions.newestByName[file.Name].stepVersion > versions.firstStepVersions[toHash(file.Replaces)]:
			return problem.Errorf(problem.VersionConflict, "files[%d].replaces is %x, a copy or the source of a version that %s", index, file.Replaces, versions.newestByName[file.Name])
		}
	}
	if !versions.tracksReattachedFiles {
		return nil
	}
	versions.applyFiles(r, s.GetVersion()+1)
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
	// replacedUnderName applies only to files with that name, because the content is also a version of another document.
	replacedUnderName map[ids.Hash]map[string]replacement
	// contentsByName lists the contents that the next new file of each name replaces.
	contentsByName map[string][]ids.Hash
	// documentNames lists the names under which each content last became current, or was attached again as an initial name,
	// until a new file of that name follows. Its other names are copies.
	documentNames map[ids.Hash][]string
	// isInitialName is true for the names of the envelope's first step.
	isInitialName map[string]bool
	// isShownCopy is true for content that only views have attached, under other names than the initial ones, and that no document has replaced by its precondition.
	isShownCopy map[ids.Hash]bool
	// beganAsCopy is true for content that a view has first attached, and that has had no initial name.
	beganAsCopy map[ids.Hash]bool
	// isCopyName is true for a name that only shown copies have had.
	isCopyName map[string]bool
	// hasSignedCopy is true for a name under which a document has replaced a shown copy, whose source is unknown.
	hasSignedCopy map[string]bool
	// copySources has the version of a document that a shown copy, or its predecessor, has replaced under the copy's name.
	copySources map[ids.Hash]ids.Hash
	// hasOnlyLaterNames is true for content that has had no initial name, and no part in a precondition that changes a version.
	hasOnlyLaterNames map[ids.Hash]bool
	// firstStepVersions has the step that first attached each content. A copy lacks the signatures of all later steps.
	firstStepVersions map[ids.Hash]uint32
	// newestByName has the file that last became current under each name.
	newestByName map[string]replacement
	// isNameGuarded is true once a file of that name has replaced another by its precondition.
	isNameGuarded map[string]bool
}

// applyFiles lets new content without Replaces replace the earlier files of the same name, so that the precondition
// also detects the steps of clients that do not use it. Known content without Replaces neither replaces a file nor becomes current,
// unless isNewDocument.
func (v fileVersions) applyFiles(request *Request, stepVersion uint32) {
	var added, reattached []*File
	for _, file := range request.Files {
		if file.changesVersion() && v.namesCopy(file) {
			v.replaceEarlierFiles(replacement{stepVersion, file})
			v.hasSignedCopy[file.Name] = v.hasSignedCopy[file.Name] || v.isDocument(request, file)
		}
	}
	for _, file := range request.Files {
		if file.changesVersion() && !v.refreshesCopy(request, file) {
			v.isShownCopy[toHash(file.Replaces)], v.hasOnlyLaterNames[toHash(file.Replaces)] = false, false
		}
	}
	for _, file := range request.Files {
		_, isKnown := v.replacedBy[toHash(file.Sha256)]
		switch {
		case v.refreshesCopy(request, file):
			v.replaceCopy(replacement{stepVersion, file})
			if isKnown && !v.isShownCopy[toHash(file.Sha256)] {
				delete(v.replacedUnderName[toHash(file.Sha256)], file.Name)
				reattached = append(reattached, file)
				continue
			}
		case file.changesVersion(), file.hasPrecondition() && !v.tracksReattachedFiles:
			v.markReplaced(toHash(file.Replaces), replacement{stepVersion, file})
			v.isNameGuarded[file.Name] = true
		case isKnown && !v.isNewDocument(request, file):
			reattached = append(reattached, file)
			continue
		case file.Name != "":
			v.replaceEarlierFiles(replacement{stepVersion, file})
			if !v.tracksReattachedFiles {
				delete(v.contentsByName, file.Name)
			}
		}
		added = append(added, file)
	}
	if v.tracksReattachedFiles {
		v.recordShownCopies(request, stepVersion)
	}
	for _, file := range added {
		hash := toHash(file.Sha256)
		v.replacedBy[hash], v.contentsByName[file.Name] = replacement{}, append(v.contentsByName[file.Name], hash)
		v.firstStepVersions[hash], v.newestByName[file.Name] = cmp.Or(v.firstStepVersions[hash], stepVersion), replacement{stepVersion, file}
		delete(v.replacedUnderName, hash)
		delete(v.documentNames, hash)
		if stepVersion == 1 {
			v.isInitialName[file.Name] = true
		}
	}
	if v.tracksReattachedFiles {
		v.recordDocumentNames(added)
		for _, file := range reattached {
			hash := toHash(file.Sha256)
			v.contentsByName[file.Name] = append(v.contentsByName[file.Name], hash)
			if v.isInitialName[file.Name] && !slices.Contains(v.documentNames[hash], file.Name) {
				v.documentNames[hash] = append(v.documentNames[hash], file.Name)
			}
		}
	}
}

// replaceEarlierFiles replaces the contents that have had the name of the successor.
func (v fileVersions) replaceEarlierFiles(by replacement) {
	for _, earlier := range v.contentsByName[by.successor.Name] {
		v.documentNames[earlier] = slices.DeleteFunc(v.documentNames[earlier], func(name string) bool { return name == by.successor.Name })
		if v.tracksReattachedFiles && len(v.documentNames[earlier]) > 0 {
			v.markReplacedUnderName(earlier, by)
		} else {
			v.markReplaced(earlier, by)
		}
	}
}

// refreshesCopy reports whether file is a shown copy that replaces another. That changes no version of a document. It is false below cluster version 6.
func (v fileVersions) refreshesCopy(request *Request, file *File) bool {
	isCopyName, isKnown := v.isCopyName[file.Name]
	return file.changesVersion() && !v.isDocument(request, file) && (isCopyName || !isKnown)
}

// replaceCopy takes a successor for which refreshesCopy is true.
func (v fileVersions) replaceCopy(by replacement) {
	v.isNameGuarded[by.successor.Name] = true
	hash := toHash(by.successor.Replaces)
	source, hasSource := v.copySources[hash]
	if v.beganAsCopy[hash] {
		v.markReplaced(hash, by)
	} else {
		v.markReplacedUnderName(hash, by)
		source, hasSource = hash, true
	}
	if successor := toHash(by.successor.Sha256); hasSource && (v.isShownCopy[successor] || v.firstStepVersions[successor] == 0) {
		v.copySources[successor] = source
	}
}

// replaceCopySources takes a document. The copy that it attaches or replaces then replaces its source under all names.
func (v fileVersions) replaceCopySources(by replacement) {
	for _, hash := range []ids.Hash{toHash(by.successor.Sha256), toHash(by.successor.Replaces)} {
		if source, hasSource := v.copySources[hash]; hasSource {
			v.markReplaced(source, by)
			delete(v.copySources, hash)
		}
	}
}

// namesCopy reports whether the precondition of file names a shown copy that has not had the name of file. The copy then
// stands for the version that this name had when the copy was first attached. It is false below cluster version 6.
func (v fileVersions) namesCopy(file *File) bool {
	hash := toHash(file.Replaces)
	return v.beganAsCopy[hash] && file.Name != "" && !slices.Contains(v.contentsByName[file.Name], hash)
}

// mayNameEarlierVersion reports whether the precondition of file may stand for a version of the document with its name, without having had that name.
func (v fileVersions) mayNameEarlierVersion(file *File) bool {
	return v.namesCopy(file) || v.hasSignedCopy[file.Name] && !slices.Contains(v.contentsByName[file.Name], toHash(file.Replaces))
}

// isNewDocument reports whether the known content of file counts as new. That of a shown copy does when it is attached as a
// document, and other current content when it first gets an initial name.
func (v fileVersions) isNewDocument(request *Request, file *File) bool {
	hash := toHash(file.Sha256)
	return v.isShownCopy[hash] && v.isDocument(request, file) || v.hasOnlyLaterNames[hash] && v.isInitialName[file.Name] && v.replacedBy[hash].successor == nil
}

// isDocument is false for a file of request that may be only the copy that a party was shown.
func (v fileVersions) isDocument(request *Request, file *File) bool {
	followsCopy := v.isCopyName[file.Name] || v.beganAsCopy[toHash(file.Replaces)]
	return request.Type != StepType_STEP_TYPE_VIEW || v.isInitialName[file.Name] || file.changesVersion() && !followsCopy
}

// recordShownCopies lets each content be a shown copy until its first use as a document.
func (v fileVersions) recordShownCopies(request *Request, stepVersion uint32) {
	for _, file := range request.Files {
		hash, isDocument := toHash(file.Sha256), v.isDocument(request, file)
		if isDocument {
			v.replaceCopySources(replacement{stepVersion, file})
		}
		isShownCopy, isKnown := v.isShownCopy[hash]
		v.isShownCopy[hash] = (isShownCopy || !isKnown) && !isDocument
		isCopyName, isKnown := v.isCopyName[file.Name]
		v.isCopyName[file.Name] = (isCopyName || !isKnown) && !isDocument
		beganAsCopy, isKnown := v.beganAsCopy[hash]
		v.beganAsCopy[hash] = (beganAsCopy || !isKnown && request.Type == StepType_STEP_TYPE_VIEW) && !v.isInitialName[file.Name]
		hasOnlyLaterNames, isKnown := v.hasOnlyLaterNames[hash]
		v.hasOnlyLaterNames[hash] = (hasOnlyLaterNames || !isKnown) && stepVersion > 1 && !v.isInitialName[file.Name] && !file.changesVersion()
	}
}

// recordDocumentNames takes the files that one step has made current. A file without Replaces is a copy if another has its content and Replaces.
func (v fileVersions) recordDocumentNames(added []*File) {
	isSuccessor := map[ids.Hash]bool{}
	for _, file := range added {
		if file.changesVersion() {
			isSuccessor[toHash(file.Sha256)] = true
		}
	}
	for _, file := range added {
		if hash := toHash(file.Sha256); file.changesVersion() || !isSuccessor[hash] {
			v.documentNames[hash] = append(v.documentNames[hash], file.Name)
		}
	}
}

// getReplacement returns zero if a file with name may replace hash.
func (v fileVersions) getReplacement(hash ids.Hash, name string) replacement {
	return cmp.Or(v.replacedUnderName[hash][name], v.replacedBy[hash])
}

func (v fileVersions) markReplaced(hash ids.Hash, by replacement) {
	if v.replacedBy[hash].successor == nil {
		v.replacedBy[hash] = by
	}
}

func (v fileVersions) markReplacedUnderName(hash ids.Hash, by replacement) {
	if v.getReplacement(hash, by.successor.Name).successor != nil {
		return
	}
	if v.replacedUnderName[hash] == nil {
		v.replacedUnderName[hash] = map[string]replacement{}
	}
	v.replacedUnderName[hash][by.successor.Name] = by
}

// checkLastFiles takes the files of the last step. Signers take the last file of a name for its current version.
func (v fileVersions) checkLastFiles(files []*File) *problem.Error {
	isChecked := map[string]bool{"": true}
	for index, file := range slices.Backward(files) {
		replaced := v.getReplacement(toHash(file.Sha256), file.Name)
		isCurrent := func(hash ids.Hash) bool { return v.getReplacement(hash, file.Name).successor == nil }
		if !isChecked[file.Name] && v.isNameGuarded[file.Name] && replaced.successor != nil && slices.ContainsFunc(v.contentsByName[file.Name], isCurrent) {
			return problem.Errorf(problem.VersionConflict, "files[%d] would become the newest version of %q, but %s; attach it under another name", index, file.Name, replaced)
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
