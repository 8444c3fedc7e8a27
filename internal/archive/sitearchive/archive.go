// Package sitearchive gives a node access to its site's archive: an object store with an identity and the bundles of envelopes.
package sitearchive

import (
	"fmt"
	"sync"
	"time"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/base/ids"
)

// Attachment is what the site map holds about the archive.
type Attachment struct {
	// ID is 0 if the site has no archive.
	ID uint64
	// Generation rises with each move. It is 0 below cluster version 6.
	Generation                          int64
	IsConfigured                        bool
	Location, CredentialsFile, Endpoint string
	ArchiveAfter                        time.Duration
	IsEvictionEnabled                   bool
}

// HasSameStore ignores the settings that do not select the store.
func (a Attachment) HasSameStore(other Attachment) bool {
	a.IsConfigured, a.ArchiveAfter, a.IsEvictionEnabled = other.IsConfigured, other.ArchiveAfter, other.IsEvictionEnabled
	return a == other
}

// Options configures a Provider.
type Options struct {
	ClusterID     string
	Site          ids.Site
	ShardCount    int
	GetAttachment func() Attachment
	// OpenStore is objectstore.Open.
	OpenStore func(location, credentialsFile string) (objectstore.Store, error)
}

// Archive is an opened Attachment. It is immutable.
type Archive struct {
	Attachment
	Store   objectstore.Store
	options *Options
	stalls  *stallState
}

// Provider follows the site's attachment. It is safe for concurrent use.
type Provider struct {
	options Options
	mutex   sync.Mutex
	current *Archive
	// stalls outlive current, which is opened again after each failure.
	stalls map[storeKey]*stallState
}

// NewProvider opens nothing yet.
func NewProvider(options Options) *Provider {
	return &Provider{options: options, stalls: map[storeKey]*stallState{}}
}

// GetAttachment does not block.
func (p *Provider) GetAttachment() Attachment { return p.options.GetAttachment() }

// GetArchive returns nil and no error if the site has no archive. It sends no request to the store.
func (p *Provider) GetArchive() (*Archive, error) {
	attachment := p.GetAttachment()
	if attachment.ID == 0 {
		return nil, nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var err error
	if p.current == nil || p.current.Attachment != attachment {
		if p.current, err = nil, attachment.checkEndpoint(); err == nil {
			p.current, err = p.openArchive(attachment)
		}
	}
	return p.current, err
}

// DiscardStore makes the next GetArchive read the credentials file again.
func (p *Provider) DiscardStore() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current = nil
}

// OpenArchive opens any attachment, such as one that an operator proposes.
func (p *Provider) OpenArchive(attachment Attachment) (*Archive, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.openArchive(attachment)
}

func (p *Provider) openArchive(attachment Attachment) (*Archive, error) {
	store, err := p.options.OpenStore(attachment.Location, attachment.CredentialsFile)
	if err != nil {
		return nil, fmt.Errorf("open the archive at %s: %w", attachment.Location, err)
	}
	key := storeKey{attachment.ID, attachment.Generation, attachment.Location}
	if p.stalls[key] == nil {
		p.stalls[key] = &stallState{}
	}
	return &Archive{Attachment: attachment, Store: store, options: &p.options, stalls: p.stalls[key]}, nil
}
