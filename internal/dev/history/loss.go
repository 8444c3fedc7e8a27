package history

import (
	"maps"
	"slices"
	"time"

	"serafin.example/store/client"
)

// DiskLoss is a fault of several disks of one site at once.
type DiskLoss struct {
	Site string
	Time time.Duration
	// RequestIDs and Files hold what had been sent by then, had no two_site answer, and was on no intact disk.
	RequestIDs map[string]bool
	Files      map[client.Hash]TenantFile
	// StoredSteps holds the hashes of the steps that an intact disk had. It decides where the id of a request cannot.
	StoredSteps map[client.Hash]bool
}

// TenantFile is a file and its owner.
type TenantFile struct {
	Tenant string
	File
}

// AddDiskLoss records a loss.
func (r *Recorder) AddDiskLoss(loss DiskLoss) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.DiskLosses = append(r.history.DiskLosses, loss)
}

// ListSentData returns the ids of all writes and the files whose content was sent, including requests in flight.
func (r *Recorder) ListSentData() (requestIDs []string, files []TenantFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.sentRequestIDs)), slices.Collect(maps.Keys(r.sentFiles))
}

func (r *Recorder) addSentRequests(tenant string, requests ...*Request) {
	if requests[0].IsMultipart {
		r.addSentFiles(tenant, requests[0].Files...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, request := range requests {
		r.sentRequestIDs[request.ID] = true
	}
}

func (r *Recorder) addSentFiles(tenant string, files ...File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, file := range files {
		r.sentFiles[TenantFile{tenant, file}] = true
	}
}
