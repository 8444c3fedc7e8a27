package api

import (
	"crypto/tls"
	"net/http"
	"slices"

	"serafin.example/store/internal/net/httpserver"
)

// NewStartupServer returns the server of a node that has no Store yet. It serves options.Routes, and
// answers every other operation that needs the Store with the result of getError.
func NewStartupServer(options Options, getError func() error) *httpserver.Server {
	s := newServer(options, defaultLimits)
	for index, documented := range documentedRoutes {
		if documented.access == AccessPublic && documented.pattern != "/readyz" {
			continue
		}
		refusals, unaudited := operations{}, Policies{}
		for method := range documented.operations {
			refusals[method] = func(*call) error { return getError() }
			unaudited[method] = Policy{Scopes: documented.policies.getPolicy(method).Scopes, IsQuery: true}
		}
		s.routes[index].operations, s.routes[index].policies = refusals, unaudited
		for _, extra := range options.Routes {
			if extra.Pattern == documented.pattern {
				s.routes[index].operations, s.routes[index].policies = extra.toInternalRoute().operations, documented.policies
			}
		}
	}
	return s.http
}

// NewHealthServer returns the server of a node that cannot verify tokens yet. It serves /healthz, and answers
// every other path with refusal.
func NewHealthServer(tlsConfig *tls.Config, refusal error) *httpserver.Server {
	refuse := func(http.ResponseWriter, *http.Request) error { return refusal }
	anyPath := Route{Pattern: "/{path...}", Access: AccessPublic, Handlers: map[string]Handler{http.MethodGet: refuse, http.MethodPost: refuse, http.MethodPut: refuse, http.MethodDelete: refuse, http.MethodOptions: refuse}}
	s := newServer(Options{TLSConfig: tlsConfig, Routes: []Route{anyPath}}, defaultLimits)
	s.routes = slices.DeleteFunc(s.routes, func(r compiledRoute) bool { return r.pattern != "/healthz" && r.pattern != anyPath.Pattern })
	return s.http
}
