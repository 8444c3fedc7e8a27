package injector

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
	"serafin.example/store/internal/dev/history"
)

// fileStorePrefix starts the paths of a node's documents and their index. Damage there leaves its records intact.
const fileStorePrefix = "files/"

// marker identifies a request or a file on a disk, whatever the format there: the id of the request, or the first or
// last bytes of the file. A marker that a disk holds compressed is missed, which makes the checks less strict.
type marker [history.IDLength]byte

// findMarkers sets the entries of isFound whose markers occur in the files at paths.
func findMarkers(isFound map[marker]bool, paths []string) {
	var isPrefix [1 << 16]bool
	for candidate := range isFound {
		isPrefix[binary.LittleEndian.Uint16(candidate[:])] = true
	}
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A running node may have removed it.
		for ; len(content) >= len(marker{}); content = content[1:] {
			if !isPrefix[binary.LittleEndian.Uint16(content)] {
				continue
			}
			if _, isCandidate := isFound[marker(content)]; isCandidate {
				isFound[marker(content)] = true
			}
		}
	}
}

// listIntactFiles returns the files of the nodes of site that isIntact accepts, also on unmounted disks. The other site
// is left out, because a request's id there may belong to a retry that made another step.
func (i *Injector) listIntactFiles(site string, isIntact func(node string) bool) (paths []string) {
	for _, node := range i.recorder.ListNodes(site) {
		if !isIntact(node.Name) {
			continue
		}
		for _, directory := range []string{node.DataDirectory, node.DataDirectory + unmountedSuffix} {
			for _, path := range listFiles(directory) {
				paths = append(paths, filepath.Join(directory, path))
			}
		}
	}
	return paths
}

// recordDiskLoss records which of the writes so far have no copy on an intact disk. damagedPaths holds the damaged
// file of a node, by the node's name.
func (i *Injector) recordDiskLoss(site string, damagedPaths map[string]string) error {
	loss := history.DiskLoss{Site: site, Time: i.recorder.GetTime(), StoredSteps: map[client.Hash]bool{}}
	requestIDs, files := i.recorder.ListSentData()
	isUndamaged := func(node string) bool { return damagedPaths[node] == "" }
	hasIntactRecords := func(node string) bool {
		return isUndamaged(node) || strings.HasPrefix(damagedPaths[node], fileStorePrefix)
	}
	recorded := i.recorder.GetHistory()
	loss.RequestIDs = findAbsentRequests(requestIDs, nil)
	for _, node := range i.recorder.ListNodes(site) {
		paths := i.listIntactFiles(site, func(name string) bool { return name == node.Name && hasIntactRecords(name) })
		absentIDs, lateIDs := findAbsentRequests(requestIDs, paths), listRequestsAnsweredAfterKill(recorded, node.Name)
		maps.DeleteFunc(loss.RequestIDs, func(id string, _ bool) bool { return !absentIDs[id] && !lateIDs[id] })
		if hasIntactRecords(node.Name) {
			if err := i.addStoredSteps(loss.StoredSteps, node); err != nil {
				return err
			}
		}
	}
	loss.Files = findAbsentFiles(files, i.listIntactFiles(site, isUndamaged))
	// A two_site answer promises a copy at the other site, so nothing excuses the absence of that copy.
	for _, operation := range recorded.Operations {
		if operation.Durability != client.TwoSite {
			continue
		}
		delete(loss.Files, operation.FileHash)
		if operation.Request != nil {
			delete(loss.RequestIDs, operation.Request.ID)
			for _, file := range operation.Request.Files {
				delete(loss.Files, file.Hash)
			}
		}
	}
	i.recorder.AddDiskLoss(loss)
	return nil
}

// addStoredSteps adds the steps on the mounted and the unmounted disk of node to isStored.
func (i *Injector) addStoredSteps(isStored map[client.Hash]bool, node clusterfile.Node) error {
	for _, directory := range []string{node.DataDirectory, node.DataDirectory + unmountedSuffix} {
		if len(listFiles(directory)) == 0 {
			continue
		}
		copyDirectory := directory + ".inspected"
		copyErr := copyPath(directory, copyDirectory)
		hashes, err := i.ListStepHashes(filepath.Join(i.directory, "config", node.Name), copyDirectory)
		// A running node changes its files during the copy. Its steps are then found only by their requests' ids.
		if !i.isStopped(node.Name) {
			copyErr, err = nil, nil
		}
		if err := errors.Join(copyErr, err, os.RemoveAll(copyDirectory)); err != nil {
			return fmt.Errorf("list the steps of node %s: %w", node.Name, err)
		}
		for _, hash := range hashes {
			isStored[client.Hash(hash)] = true
		}
	}
	return nil
}

func (i *Injector) isStopped(node string) bool {
	return slices.ContainsFunc(i.recorder.ListFaults(), func(fault history.Fault) bool {
		return fault.EndsProcess() && fault.Target == node && fault.End == history.Forever
	})
}

// listRequestsAnsweredAfterKill returns the requests whose step no answer had shown when node, which is still down, was
// killed. The node's disk may have such an id only in an entry that was never committed, while a retry made the step.
// Only the hash of such a step shows a copy.
func listRequestsAnsweredAfterKill(recorded *history.History, node string) map[string]bool {
	index := slices.IndexFunc(recorded.Faults, func(fault history.Fault) bool {
		return fault.Kind == history.Kill && fault.Target == node && fault.End == history.Forever
	})
	if index < 0 {
		return nil
	}
	isLate := map[string]bool{}
	for _, operation := range recorded.Operations {
		if operation.Result == nil {
			continue
		}
		id := recorded.Steps[operation.Result.StepHash].RequestID
		if operation.Request != nil {
			id = operation.Request.ID
		}
		wasLate, isKnown := isLate[id]
		isLate[id] = (wasLate || !isKnown) && operation.End > recorded.Faults[index].Start
	}
	return isLate
}

// findAbsentRequests returns those of requestIDs that are in none of the files at paths.
func findAbsentRequests(requestIDs, paths []string) map[string]bool {
	isFound, absentIDs := map[marker]bool{}, map[string]bool{}
	for _, id := range requestIDs {
		isFound[marker([]byte(id))] = false
	}
	findMarkers(isFound, paths)
	for id := range isFound {
		if !isFound[id] {
			absentIDs[string(id[:])] = true
		}
	}
	return absentIDs
}

// findAbsentFiles returns those of files whose start or end is in none of the files at paths.
func findAbsentFiles(files []history.TenantFile, paths []string) map[client.Hash]history.TenantFile {
	isFound, fileMarkers := map[marker]bool{}, make([][2]marker, len(files))
	for index, file := range files {
		content := file.GetContent()
		first, last := marker(content), marker(content[len(content)-len(marker{}):])
		fileMarkers[index], isFound[first], isFound[last] = [2]marker{first, last}, false, false
	}
	findMarkers(isFound, paths)
	absentFiles := map[client.Hash]history.TenantFile{}
	for index, file := range files {
		if !isFound[fileMarkers[index][0]] || !isFound[fileMarkers[index][1]] {
			absentFiles[file.Hash] = file
		}
	}
	return absentFiles
}
