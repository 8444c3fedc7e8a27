package tcpsocket

import (
	"context"
	"fmt"
	"net"
	"sync"

	"golang.org/x/sync/singleflight"
)

var hosts = hostCache{lookUpHost: net.LookupHost}

// hostCache holds the last addresses of each host. A lookup outlives the dial that began it, because the
// resolver tries its second name server only after 5 s.
type hostCache struct {
	lookUpHost func(host string) ([]string, error)
	lookups    singleflight.Group
	addresses  sync.Map
}

// resolveHost always starts a lookup, so the next call gets a changed address.
func (c *hostCache) resolveHost(ctx context.Context, host string) ([]string, error) {
	results := c.lookups.DoChan(host, func() (any, error) {
		addresses, err := c.lookUpHost(host)
		if err == nil {
			c.addresses.Store(host, addresses)
		}
		return addresses, err
	})
	if addresses, isCached := c.addresses.Load(host); isCached {
		return addresses.([]string), nil
	}
	select {
	case result := <-results:
		return result.Val.([]string), result.Err
	case <-ctx.Done():
		return nil, fmt.Errorf("look up host %s: %w", host, ctx.Err())
	}
}
