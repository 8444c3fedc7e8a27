package checker

import (
	"net/http"
	"slices"

	"serafin.example/store/client"
	"serafin.example/store/internal/dev/history"
)

type tenantFile struct {
	tenant string
	hash   client.Hash
}

type siteFile struct {
	site string
	tenantFile
}

// listRequestedFiles returns the files that a download or a write names.
func listRequestedFiles(o *operation) (hashes []client.Hash) {
	if o.Kind == history.Download {
		return []client.Hash{o.FileHash}
	}
	if o.Request != nil {
		for _, file := range o.Request.Files {
			hashes = append(hashes, file.Hash)
		}
	}
	return hashes
}

// listSentFiles returns the files whose content an upload or a write carries.
func listSentFiles(o *operation) []client.Hash {
	switch {
	case o.Kind == history.Upload:
		return []client.Hash{o.FileHash}
	case o.Request != nil && o.Request.IsMultipart:
		return listRequestedFiles(o)
	default:
		return nil
	}
}

func checkExactBytes(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.Kind == history.Download && o.IsSuccess() && o.Defect != "" {
			report("%s: %s", o, o.Defect)
		}
	}
}

// retention is a time in which a file must exist, and the answer that promised it.
type retention struct {
	history.Interval
	source *operation
}

func (x *index) listRetentions() map[tenantFile][]retention {
	retentions := map[tenantFile][]retention{}
	for _, o := range x.Operations {
		if o.Kind == history.Upload && o.IsSuccess() {
			file := tenantFile{o.Tenant, o.FileHash}
			retentions[file] = append(retentions[file], retention{history.Interval{Start: o.End, End: o.Start + x.FileGracePeriod}, o})
		}
	}
	for _, e := range x.envelopes {
		firstSources := map[client.Hash]*operation{}
		for _, o := range e.operations {
			if o.Result == nil {
				continue
			}
			hashes := listRequestedFiles(o)
			for _, step := range e.steps[:min(o.Result.Version, len(e.steps))] {
				hashes = append(hashes, step.FileHashes...)
			}
			for _, hash := range hashes {
				if source := firstSources[hash]; source == nil || o.End < source.End {
					firstSources[hash] = o
				}
			}
		}
		for hash, source := range firstSources {
			file := tenantFile{e.tenant, hash}
			retentions[file] = append(retentions[file], retention{history.Interval{Start: source.End, End: e.purgeStart}, source})
		}
	}
	return retentions
}

// hasFilesAtSite reports whether the write o needs no file from the other site. It carries each file, or its site
// has acknowledged an upload of it, or a two_site write has it, and the site has lost no files since.
func (x *index) hasFilesAtSite(o *operation) bool {
	isAtSite := func(kept retention) bool {
		isLoss := func(fault history.Fault) bool {
			isSiteLoss := fault.Target == o.Site && (fault.Kind == history.Wipe || fault.Kind == history.Destroy)
			return (isSiteLoss || fault.Kind == history.Damage) && fault.Overlaps(history.Interval{Start: kept.source.Start, End: o.End})
		}
		isStored := kept.source.Durability == client.TwoSite || kept.source.Kind == history.Upload && kept.source.Site == o.Site
		return isStored && kept.Contains(o.Interval) && !slices.ContainsFunc(x.Faults, isLoss)
	}
	return o.Request.IsMultipart || !slices.ContainsFunc(o.Request.Files, func(file history.File) bool {
		return !slices.ContainsFunc(x.retentions[tenantFile{o.Tenant, file.Hash}], isAtSite)
	})
}

// checkFilesKept refutes each "no such file" with a reference or an upload inside the grace period.
func checkFilesKept(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.Code != client.CodeFileNotFound && (o.Kind != history.Download || o.Status != http.StatusNotFound) {
			continue
		}
		hashes := listRequestedFiles(o)
		var sources []*operation
		for _, hash := range hashes {
			candidates := x.retentions[tenantFile{o.Tenant, hash}]
			if position := slices.IndexFunc(candidates, func(kept retention) bool { return kept.Contains(o.Interval) }); position >= 0 {
				sources = append(sources, candidates[position].source)
			}
		}
		if len(sources) == len(hashes) {
			report("%s contradicts %v", o, sources)
		}
	}
}

// checkListedFilesServed demands that a site serves the files of a record that it has just returned,
// unless a fault came or went in between.
func checkListedFilesServed(x *index, report reportFunc) {
	for _, o := range x.Operations {
		if o.ListingStart != 0 && o.Status == http.StatusServiceUnavailable &&
			x.isSettled(o.Target, history.Interval{Start: o.ListingStart, End: o.End}) {
			report("%s, although that site returned a record with this file", o)
		}
	}
}
