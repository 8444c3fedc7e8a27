package checker

import (
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

// fileVersions follows an envelope's files. The recorder names a file by its index in its step, and only the first can have a precondition.
type fileVersions struct {
	// isCurrent has a key for each known content.
	isCurrent, isReplacedByPrecondition map[client.Hash]bool
	contentsByName                      map[int][]client.Hash
	// isFirstNameGuarded is set once a first file has replaced another by its precondition.
	isFirstNameGuarded bool
}

func (v *fileVersions) addStep(hashes []client.Hash, replaced client.Hash) {
	var added []client.Hash
	for name, hash := range hashes {
		isCurrent, isKnown := v.isCurrent[hash]
		hasPrecondition, isGuarded := name == 0 && replaced != client.Hash{}, name == 0 && v.isFirstNameGuarded
		switch {
		case hasPrecondition && hash != replaced:
			v.isCurrent[replaced], v.isReplacedByPrecondition[replaced], v.isFirstNameGuarded = false, true, true
		case !isKnown, !hasPrecondition && !isCurrent && !isGuarded && !v.isReplacedByPrecondition[hash] && slices.Contains(v.contentsByName[name], hash):
			for _, earlier := range v.contentsByName[name] {
				v.isCurrent[earlier] = false
			}
		default:
			continue
		}
		added = append(added, hash)
	}
	for _, hash := range added {
		v.isCurrent[hash], v.isReplacedByPrecondition[hash] = true, false
	}
	for name, hash := range hashes {
		v.contentsByName[name] = append(v.contentsByName[name], hash)
	}
}

// allowsReplacement reports whether the file that request replaces, if any, is current, and its first file hides no current version of a guarded name.
func (s state) allowsReplacement(request *history.Request) bool {
	if len(request.Files) == 0 {
		return true
	}
	versions := &fileVersions{isCurrent: map[client.Hash]bool{}, isReplacedByPrecondition: map[client.Hash]bool{}, contentsByName: map[int][]client.Hash{}}
	for _, step := range s.steps {
		versions.addStep(step.FileHashes, step.Replaces)
	}
	if request.Replaces != (client.Hash{}) && !versions.isCurrent[request.Replaces] {
		return false
	}
	var hashes []client.Hash
	for _, file := range request.Files {
		hashes = append(hashes, file.Hash)
	}
	versions.addStep(hashes, request.Replaces)
	return !versions.isFirstNameGuarded || versions.isCurrent[hashes[0]] ||
		!slices.ContainsFunc(versions.contentsByName[0], func(hash client.Hash) bool { return versions.isCurrent[hash] })
}
