package pack

import (
	"crypto/subtle"
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"serafin.example/store/internal/base/ids"
)

// BucketCount is the number of equal key ranges in a file group. The group and the bucket together
// are the first 16 bits of a key.
const BucketCount = 1 << 16 / ids.FileGroupCount

const summaryLength = 32

// Summary describes a set of files. Equal sets have equal summaries.
type Summary struct {
	FileCount, ByteCount int64
	// Digest is the XOR of the 128-bit hashes of the keys.
	Digest [16]byte
}

// GetBucketRange returns the first and the last key of a bucket, as arguments for List.
func GetBucketRange(group ids.FileGroup, bucketIndex int) (start, end ids.FileKey) {
	for index := range end {
		end[index] = 0xff
	}
	prefix := uint16(int(group)*BucketCount + bucketIndex)
	binary.BigEndian.PutUint16(start[:], prefix)
	binary.BigEndian.PutUint16(end[:], prefix)
	return start, end
}

func getBucketIndex(key ids.FileKey) uint16 { return binary.BigEndian.Uint16(key[:]) % BucketCount }

func (s *Summary) addSummary(other Summary) {
	s.FileCount += other.FileCount
	s.ByteCount += other.ByteCount
	subtle.XORBytes(s.Digest[:], s.Digest[:], other.Digest[:])
}

type bucketSummaries [BucketCount]Summary

// replaceEntry accounts for the change of key's entry from previous to next.
func (b *bucketSummaries) replaceEntry(key ids.FileKey, previous, next entry) {
	change := Summary{ByteCount: next.getPresentSize() - previous.getPresentSize()}
	if previous.isPresent() != next.isPresent() {
		// The whole key is hashed: the plain XOR of keys would cancel for files shared by tenants.
		change.Digest = xxh3.Hash128(key[:]).Bytes()
		change.FileCount = 1
		if previous.isPresent() {
			change.FileCount = -1
		}
	}
	b[getBucketIndex(key)].addSummary(change)
}

func appendBucketSummaries(buffer []byte, buckets *bucketSummaries) []byte {
	for _, bucket := range buckets {
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(bucket.FileCount))
		buffer = binary.LittleEndian.AppendUint64(buffer, uint64(bucket.ByteCount))
		buffer = append(buffer, bucket.Digest[:]...)
	}
	return buffer
}

func parseBucketSummaries(data []byte) (*bucketSummaries, error) {
	if len(data) != BucketCount*summaryLength {
		return nil, fmt.Errorf("group summary has %d bytes, expected %d", len(data), BucketCount*summaryLength)
	}
	buckets := new(bucketSummaries)
	for index := range buckets {
		field := data[index*summaryLength:]
		buckets[index] = Summary{
			FileCount: int64(binary.LittleEndian.Uint64(field)),
			ByteCount: int64(binary.LittleEndian.Uint64(field[8:])),
			Digest:    [16]byte(field[16:]),
		}
	}
	return buckets, nil
}
