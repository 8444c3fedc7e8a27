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
	ID                        uint64
	Location, CredentialsFile string
	ArchiveAfter              time.Duration
	IsEvictionEnabled         bool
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
}

// Provider follows the site's attachment. It is safe for concurrent use.
type Provider struct {
	options Options
	mutex   sync.Mutex
	current *Archive
}

// NewProvider opens nothing yet.
func NewProvider(options Options) *Provider { return &Provider{options: options} }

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
		p.current, err = p.OpenArchive(attachment)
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
	store, err := p.options.OpenStore(attachment.Location, attachment.CredentialsFile)
	if err != nil {
		return nil, fmt.Errorf("open the archive at %s: %w", attachment.Location, err)
	}
	return &Archive{Attachment: attachment, Store: store, options: &p.options}, nil
}
