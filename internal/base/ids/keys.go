package ids

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"
)

// FileKeyLength is the length of a FileKey in bytes.
const FileKeyLength = len(Hash{}) + len(Tenant{})

// FileKey identifies a file: its SHA-256, then its tenant. The hash comes first, so a placement
// group is a contiguous key range.
type FileKey [FileKeyLength]byte

// NewFileKey returns the key of the file with the given hash in tenant.
func NewFileKey(tenant Tenant, hash Hash) (key FileKey) {
	copy(key[:], hash[:])
	copy(key[len(hash):], tenant[:])
	return key
}

// GetHash returns the SHA-256 of the file's content.
func (k FileKey) GetHash() Hash { return Hash(k[:]) }

// GetTenant returns the tenant that owns the file.
func (k FileKey) GetTenant() Tenant { return Tenant(k[len(Hash{}):]) }

// FileGroupCount is the number of file placement groups.
const FileGroupCount = 1024

// FileGroup is the index of a file placement group: the first 10 bits of the hash.
type FileGroup uint16

// GetGroup returns the placement group of the file.
func (k FileKey) GetGroup() FileGroup { return FileGroup(binary.BigEndian.Uint16(k[:]) >> 6) }

// FileInfo is a file's key and its size in bytes.
type FileInfo struct {
	Key  FileKey
	Size int64
}

// EnvelopeID is the public id of an envelope. It is unique within a tenant.
type EnvelopeID struct {
	// Digest is derived from the tenant and the idempotency key of the create request. An Issuer replaces its last bytes.
	Digest [16]byte
	// Origin is the site that accepted the create request.
	Origin Site
}

// NewEnvelopeID derives the id for a create request, which an Issuer completes. rowIndex is the row of a bulk send; a single
// create uses 0, so both kinds of request share one key space.
func NewEnvelopeID(origin Site, tenant Tenant, idempotencyKey string, rowIndex int) EnvelopeID {
	input := append(make([]byte, 0, 320), "serafin envelope v1\x00"...)
	input = append(input, tenant[:]...)
	input = binary.BigEndian.AppendUint32(input, uint32(rowIndex))
	digest := sha256.Sum256(append(input, idempotencyKey...))
	return EnvelopeID{Digest: [16]byte(digest[:]), Origin: origin}
}

// GetShard returns the shard that stores the envelope. It is the same for both origins.
func (id EnvelopeID) GetShard(shardCount int) Shard {
	return Shard(binary.BigEndian.Uint32(id.Digest[:]) % uint32(shardCount))
}

// String returns the origin's letter followed by 32 lowercase hexadecimal digits.
func (id EnvelopeID) String() string {
	return id.Origin.String() + hex.EncodeToString(id.Digest[:])
}

// ParseEnvelopeID is the inverse of EnvelopeID.String.
func ParseEnvelopeID(text string) (EnvelopeID, error) {
	var id EnvelopeID
	if len(text) == 1+hex.EncodedLen(len(id.Digest)) && text == strings.ToLower(text) {
		origin, siteErr := ParseSite(text[:1])
		_, digestErr := hex.Decode(id.Digest[:], []byte(text[1:]))
		if siteErr == nil && digestErr == nil {
			id.Origin = origin
			return id, nil
		}
	}
	return EnvelopeID{}, fmt.Errorf("%.80q is not an envelope id", text)
}

// EnvelopeKeyLength is the length of an EnvelopeKey in bytes.
const EnvelopeKeyLength = 33

// EnvelopeKey identifies an envelope across tenants: tenant, digest, origin.
type EnvelopeKey [EnvelopeKeyLength]byte

// NewEnvelopeKey returns the key of envelope id in tenant.
func NewEnvelopeKey(tenant Tenant, id EnvelopeID) (key EnvelopeKey) {
	copy(key[:], tenant[:])
	copy(key[len(tenant):], id.Digest[:])
	return key.WithOrigin(id.Origin)
}

// GetTenant returns the tenant that owns the envelope.
func (k EnvelopeKey) GetTenant() Tenant { return Tenant(k[:]) }

// GetID returns the public id of the envelope.
func (k EnvelopeKey) GetID() EnvelopeID {
	return EnvelopeID{Digest: [16]byte(k[len(Tenant{}):]), Origin: k.GetOrigin()}
}

// GetOrigin returns the site that accepted the create request.
func (k EnvelopeKey) GetOrigin() Site { return Site(k[EnvelopeKeyLength-1]) }

// WithOrigin returns the key that the same create request has when origin accepts it.
func (k EnvelopeKey) WithOrigin(origin Site) EnvelopeKey {
	k[EnvelopeKeyLength-1] = byte(origin)
	return k
}

// EpochMask is combined by XOR with the end of a digest. It turns the key of a create request into the issued key.
type EpochMask uint32

const (
	epochMaskLength = 4
	createKeyLength = EnvelopeKeyLength - epochMaskLength - 1
)

// WithMask returns the key with mask applied. It stays in the same shard.
func (k EnvelopeKey) WithMask(mask EpochMask) EnvelopeKey {
	binary.BigEndian.PutUint32(k[createKeyLength:], binary.BigEndian.Uint32(k[createKeyLength:])^uint32(mask))
	return k
}

// GetMask returns the mask that turns the digest of base into that of k. Both must have one CreateKey.
func (k EnvelopeKey) GetMask(base EnvelopeKey) EpochMask {
	return EpochMask(binary.BigEndian.Uint32(k[createKeyLength:]) ^ binary.BigEndian.Uint32(base[createKeyLength:]))
}

// CreateKey is the prefix of an EnvelopeKey that depends on neither the origin nor its id epoch.
type CreateKey [createKeyLength]byte

// GetCreateKey returns the prefix that all envelopes of one create request share.
func (k EnvelopeKey) GetCreateKey() CreateKey { return CreateKey(k[:]) }

// CompareFileKeys orders keys by their bytes.
func CompareFileKeys(a, b FileKey) int { return bytes.Compare(a[:], b[:]) }
