package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// fileVersions follows an envelope's files. The recorder names a file by its index in its step, and only the first can have a precondition.
type fileVersions struct {
	// isCurrent has a key for each known content.
	isCurrent map[client.Hash]bool
	// isReplacedUnderFirstName marks the contents that only a file with another name could still replace.
	isReplacedUnderFirstName map[client.Hash]bool
	// documentNames has the names under which each content was last new or restored, or attached again as an initial name, and which have had no new file since.
	documentNames map[client.Hash]map[int]bool
	// isDocument marks the contents that a precondition has replaced or added, or that were attached by another step than a view or under an initial name.
	isDocument map[client.Hash]bool
	// isInitialDocument marks the contents that a precondition has replaced or added, or that were attached under an initial name.
	isInitialDocument map[client.Hash]bool
	// initialNameCount is the number of files in the first step.
	initialNameCount int
	// firstFiles has the content of each step's first file.
	firstFiles []client.Hash
	// isFirstNameGuarded is set once a first file has replaced another by its precondition.
	isFirstNameGuarded bool
}

func (v *fileVersions) addStep(stepType client.StepType, hashes []client.Hash, replaced client.Hash) {
	var addedNames, reattachedNames []int
	var successor client.Hash
	var documents []client.Hash
	if replaced != (client.Hash{}) && replaced != hashes[0] {
		v.isDocument[replaced], documents = true, append(documents, hashes[0])
		v.isInitialDocument[replaced] = true
	}
	initialDocuments := slices.Concat(documents, hashes[:min(len(hashes), v.initialNameCount)])
	for name, hash := range hashes {
		_, isKnown := v.isCurrent[hash]
		if stepType != client.StepView || name < v.initialNameCount {
			documents = append(documents, hash)
			isKnown = v.isDocument[hash] && (name >= v.initialNameCount || v.isInitialDocument[hash] || !v.isCurrent[hash])
		}
		switch {
		case name == 0 && replaced != client.Hash{} && hash != replaced:
			v.isCurrent[replaced], v.isFirstNameGuarded, successor = false, true, hash
		case isKnown:
			reattachedNames = append(reattachedNames, name)
			continue
		default:
			for earlier, names := range v.documentNames {
				if delete(names, name); len(names) == 0 {
					v.isCurrent[earlier] = false
				}
			}
			if name == 0 {
				for _, earlier := range v.firstFiles {
					v.isReplacedUnderFirstName[earlier] = true
				}
			}
		}
		addedNames = append(addedNames, name)
	}
	for _, hash := range documents {
		v.isDocument[hash] = true
	}
	for _, hash := range initialDocuments {
		v.isInitialDocument[hash] = true
	}
	for _, name := range addedNames {
		hash := hashes[name]
		v.isCurrent[hash], v.isReplacedUnderFirstName[hash], v.documentNames[hash] = true, false, map[int]bool{}
	}
	for _, name := range addedNames {
		if hash := hashes[name]; name == 0 || hash != successor {
			v.documentNames[hash][name] = true
		}
	}
	for _, name := range reattachedNames {
		if name < v.initialNameCount && v.isCurrent[hashes[name]] {
			v.documentNames[hashes[name]][name] = true
		}
	}
	v.firstFiles = append(v.firstFiles, hashes[:min(len(hashes), 1)]...)
}

func (v *fileVersions) isCurrentUnderFirstName(hash client.Hash) bool {
	return v.isCurrent[hash] && !v.isReplacedUnderFirstName[hash]
}

// allowsReplacement reports whether the file that request replaces, if any, is current, and its first file hides no current version of a guarded name.
func (s state) allowsReplacement(request *history.Request) bool {
	if len(request.Files) == 0 {
		return true
	}
	versions := &fileVersions{isCurrent: map[client.Hash]bool{}, isReplacedUnderFirstName: map[client.Hash]bool{}, documentNames: map[client.Hash]map[int]bool{}}
	versions.isDocument, versions.isInitialDocument = map[client.Hash]bool{}, map[client.Hash]bool{}
	for index, step := range s.steps {
		if index == 0 {
			versions.initialNameCount = len(step.FileHashes)
		}
		versions.addStep(step.Type, step.FileHashes, step.Replaces)
	}
	if request.Replaces != (client.Hash{}) && !versions.isCurrentUnderFirstName(request.Replaces) {
		return false
	}
	var hashes []client.Hash
	for _, file := range request.Files {
		hashes = append(hashes, file.Hash)
	}
	versions.addStep(request.Type, hashes, request.Replaces)
	return !versions.isFirstNameGuarded || versions.isCurrentUnderFirstName(hashes[0]) || !slices.ContainsFunc(versions.firstFiles, versions.isCurrentUnderFirstName)
}
