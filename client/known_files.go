package client

import (
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// headSize is the number of first bytes by which files are grouped.
	headSize = 4 << 10
	// maxGroupLength is the number of files that are remembered of one group: its first and its latest.
	maxGroupLength = 8
	// unknownChecksum stands for the first bytes of the files that a record lists.
	unknownChecksum = 0
)

// knownFiles remembers the files that a Client has sent, downloaded or seen in a record, as possible bases. A nil value is disabled.
type knownFiles struct {
	mutex  sync.Mutex
	sizes  *simplelru.LRU[knownFileKey, int64]
	groups *simplelru.LRU[fileGroupKey, []BaseFile]
}

// The keys include the token, because tenants share no files.
type knownFileKey struct {
	authorization string
	hash          Hash
}

// fileGroupKey selects the files with the same first bytes, of one envelope unless envelopeID is empty.
type fileGroupKey struct {
	authorization, envelopeID string
	headChecksum              uint32
}

// newKnownFiles returns nil unless size is positive.
func newKnownFiles(size int) *knownFiles {
	sizes, sizesErr := simplelru.NewLRU[knownFileKey, int64](size, nil)
	groups, groupsErr := simplelru.NewLRU[fileGroupKey, []BaseFile](size, nil)
	if sizesErr != nil || groupsErr != nil {
		return nil
	}
	return &knownFiles{sizes: sizes, groups: groups}
}

func computeHeadChecksum(file File) uint32 {
	hasher := crc32.NewIEEE()
	_, _ = copyWithPooledBuffer(hasher, io.LimitReader(file.openContent(), headSize)) // After an error no candidate matches.
	return hasher.Sum32()
}

// addFiles reads only the first headSize bytes of each content.
func (k *knownFiles) addFiles(authorization, envelopeID string, files ...File) {
	for _, file := range files {
		if k == nil || file.Content == nil || file.Size < minBaseSize {
			continue
		}
		headChecksum, added := computeHeadChecksum(file), BaseFile{SHA256: file.SHA256, Size: file.Size}
		k.addToGroup(fileGroupKey{authorization, "", headChecksum}, added)
		k.addToGroup(fileGroupKey{authorization, envelopeID, headChecksum}, added)
	}
}

func (k *knownFiles) addRecord(authorization string, record *Record) {
	for _, step := range record.Steps {
		for _, file := range step.Files {
			if k != nil && file.Size >= minBaseSize {
				k.addToGroup(fileGroupKey{authorization, record.ID, unknownChecksum}, BaseFile{SHA256: file.SHA256, Size: file.Size})
			}
		}
	}
}

func (k *knownFiles) addToGroup(key fileGroupKey, added BaseFile) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.sizes.Add(knownFileKey{key.authorization, added.SHA256}, added.Size)
	if group, _ := k.groups.Get(key); !slices.Contains(group, added) {
		if len(group) == maxGroupLength {
			group = slices.Delete(group, 1, 2)
		}
		k.groups.Add(key, append(group, added))
	}
}

func (k *knownFiles) getSize(authorization string, hash Hash) (size int64, isKnown bool) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.sizes.Get(knownFileKey{authorization, hash})
}

// findCandidates returns a new slice of the files that may have the same first bytes as file.
func (k *knownFiles) findCandidates(authorization, envelopeID string, file File) []BaseFile {
	headChecksum := computeHeadChecksum(file)
	k.mutex.Lock()
	defer k.mutex.Unlock()
	ofTenant, _ := k.groups.Get(fileGroupKey{authorization, "", headChecksum})
	ofEnvelope, _ := k.groups.Get(fileGroupKey{authorization, envelopeID, headChecksum})
	ofRecord, _ := k.groups.Get(fileGroupKey{authorization, envelopeID, unknownChecksum})
	return slices.Concat(ofTenant, ofEnvelope, ofRecord)
}
