// Package clusterclient configures the public client from a cluster file, and calls the operator endpoints.
package clusterclient

import (
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"serafin.example/store/client"
	"serafin.example/store/internal/cli/clusterfile"
)

// maxIdleConnections replaces the default of 2, beyond which concurrent requests keep opening connections.
const maxIdleConnections = 64

// selectProxy returns nil for a cluster with its own dialer, whose network does not contain the proxy of the environment.
func selectProxy(cluster *clusterfile.File) func(*http.Request) (*url.URL, error) {
	if cluster.DialContext != nil {
		return nil
	}
	return http.ProxyFromEnvironment
}

// NewOptions returns the cluster's sites, in the order of the file, and a transport that trusts its
// certificate authority. The caller sets the token.
func NewOptions(cluster *clusterfile.File) (client.Options, error) {
	tlsConfig, err := cluster.NewTLSConfig()
	if err != nil {
		return client.Options{}, err
	}
	dial := cluster.DialContext
	if dial == nil {
		dial = (&net.Dialer{Timeout: 5 * time.Second}).DialContext
	}
	options := client.Options{Transport: &http.Transport{
		Proxy: selectProxy(cluster), TLSClientConfig: tlsConfig, MaxIdleConnsPerHost: maxIdleConnections,
		DialContext: dial, TLSHandshakeTimeout: 10 * time.Second,
	}}
	for _, node := range cluster.Nodes {
		if !slices.ContainsFunc(options.Sites, func(site client.Site) bool { return site.Name == node.Site }) {
			options.Sites = append(options.Sites, client.Site{Name: node.Site, URLs: cluster.GetURLs(node.Site)})
		}
	}
	return options, nil
}
