package cli

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"golang.org/x/text/unicode/norm"

	"serafin.example/store/client"
)

// maxPermutedDocumentCount bounds the keys that a bulk send looks up: 24 for each form of its title.
const maxPermutedDocumentCount = 4

// deriveBulkKey leaves the rows out on purpose. After an edit of the file the store then refuses the key,
// whereas a new key would send every row a second time. Reruns depend on this encoding, so it must not change.
func deriveBulkKey(request client.CreateRequest) string {
	titleHash := sha256.Sum256([]byte(request.Title))
	data := titleHash[:]
	for _, document := range request.Documents {
		data = append(data, document.SHA256[:]...)
	}
	return fmt.Sprintf("bulk-send-%.16x", sha256.Sum256(data))
}

// listBulkKeys returns the key of a new bulk send, followed by the keys that an earlier run may have derived from another order
// of the documents or Unicode form of the title. If there are too many orders to list, a new send sorts the documents.
func listBulkKeys(request client.CreateRequest, hasDefaultTitle bool) (keys []string) {
	if request.IdempotencyKey != "" {
		return []string{request.IdempotencyKey}
	}
	sorted := slices.SortedFunc(slices.Values(request.Documents), func(x, y client.File) int { return bytes.Compare(x.SHA256[:], y.SHA256[:]) })
	orders := [][]client.File{sorted, request.Documents}
	if len(sorted) <= maxPermutedDocumentCount {
		orders = listPermutations(request.Documents)
	}
	addKey := func(title string, documents []client.File) {
		if key := deriveBulkKey(client.CreateRequest{Title: title, Documents: documents}); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	for _, documents := range orders {
		for _, title := range []string{request.Title, norm.NFC.String(request.Title), norm.NFD.String(request.Title)} {
			addKey(title, documents)
		}
		// The default title is the name of the document that was given first, which a sorted order does not show.
		for index, document := range documents {
			if hasDefaultTitle && (index == 0 || len(documents) > maxPermutedDocumentCount) {
				addKey(document.Name, documents)
			}
		}
	}
	return keys
}

// listPermutations starts with the given order.
func listPermutations(files []client.File) (permutations [][]client.File) {
	if len(files) <= 1 {
		return [][]client.File{files}
	}
	for index := range files {
		for _, rest := range listPermutations(slices.Concat(files[:index], files[index+1:])) {
			permutations = append(permutations, slices.Concat(files[index:index+1], rest))
		}
	}
	return permutations
}
