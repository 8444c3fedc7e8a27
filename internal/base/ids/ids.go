// Package ids defines the identifiers that all other packages share.
package ids

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
)

// Site is one of the two storage sites, or the location of the witness.
type Site uint8

// SiteA and SiteB are also the indexes of per-site arrays.
const (
	SiteA Site = iota
	SiteB
	SiteWitness
)

// GetPeer returns the other storage site.
func (s Site) GetPeer() Site { return s ^ 1 }

func (s Site) String() string {
	switch s {
	case SiteA:
		return "a"
	case SiteB:
		return "b"
	default:
		return "witness"
	}
}

// ParseSite parses the name of a storage site.
func ParseSite(name string) (Site, error) {
	switch name {
	case "a":
		return SiteA, nil
	case "b":
		return SiteB, nil
	default:
		return 0, fmt.Errorf("site %q is neither \"a\" nor \"b\"", name)
	}
}

// NodeID identifies a process: the site in bits 16 and 17, and a number from 1 in the low 16 bits.
// The zero value means no node.
type NodeID uint32

// Witness is the NodeID of the witness process.
const Witness = NodeID(SiteWitness)<<16 | 1

// NewNodeID returns the id of the node with the given number, counted from 1, at site.
func NewNodeID(site Site, number uint16) NodeID { return NodeID(site)<<16 | NodeID(number) }

// GetSite returns the site of the node.
func (n NodeID) GetSite() Site { return Site(n >> 16) }

// GetNumber returns the number of the node within its site, counted from 1.
func (n NodeID) GetNumber() uint16 { return uint16(n) }

// String returns the node's name, such as "a1", "b40" or "witness".
func (n NodeID) String() string {
	if n == Witness {
		return SiteWitness.String()
	}
	return n.GetSite().String() + strconv.Itoa(int(n.GetNumber()))
}

// ParseNodeID is the inverse of NodeID.String.
func ParseNodeID(name string) (NodeID, error) {
	if name == Witness.String() {
		return Witness, nil
	}
	if len(name) >= 2 && name[1] != '0' {
		site, siteErr := ParseSite(name[:1])
		number, numberErr := strconv.ParseUint(name[1:], 10, 16)
		if siteErr == nil && numberErr == nil {
			return NewNodeID(site, uint16(number)), nil
		}
	}
	return 0, fmt.Errorf("node name %q is not \"witness\" or a site letter followed by a number from 1, such as \"a1\"", name)
}

// MarshalText encodes the node's name.
func (n NodeID) MarshalText() ([]byte, error) { return []byte(n.String()), nil }

// UnmarshalText decodes a node's name.
func (n *NodeID) UnmarshalText(text []byte) (err error) {
	*n, err = ParseNodeID(string(text))
	return err
}

// GetCertificateName returns the DNS name that the node's certificate must carry.
func (n NodeID) GetCertificateName() string { return n.String() + CertificateNameSuffix }

// CertificateNameSuffix follows the node's name in its certificate.
const CertificateNameSuffix = ".serafin.internal"

// Shard is the index of a shard, from 0.
type Shard uint32

// Tenant is the fixed-length digest of a tenant's name.
type Tenant [16]byte

// NewTenant returns the Tenant for a tenant's name.
func NewTenant(name string) Tenant {
	digest := sha256.Sum256([]byte("serafin tenant v1\x00" + name))
	return Tenant(digest[:])
}

// ParseTenant accepts the hexadecimal form of a Tenant.
func ParseTenant(text string) (_ Tenant, isValid bool) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(Tenant{}) {
		return Tenant{}, false
	}
	return Tenant(decoded), true
}

// GetAlias returns the tenant whose name is the hexadecimal form of t, which stands for an unknown name in lists.
func (t Tenant) GetAlias() Tenant { return NewTenant(hex.EncodeToString(t[:])) }

// AuditTenant owns the records of the audit log, which are envelopes without files. No token can name it, because its name is not UTF-8.
var AuditTenant = NewTenant("\xffaudit")

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// ParseHash parses 64 hexadecimal digits in either letter case.
func ParseHash(text string) (Hash, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != sha256.Size {
		return Hash{}, fmt.Errorf("%.80q is not 64 hexadecimal digits", text)
	}
	return Hash(decoded), nil
}
