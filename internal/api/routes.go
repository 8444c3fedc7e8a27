package api

import (
	"maps"
	"net/http"
	"slices"
	"strings"

	"serafin.example/store/internal/problem"
)

// access is the set of token kinds that a route accepts. The empty set means that it needs no token.
type access uint8

const (
	accessTenant access = 1 << iota
	accessOperator
	accessPublic access = 0
)

// operations maps HTTP methods to handlers. GET also serves HEAD.
type operations map[string]func(*call) error

type route struct {
	pattern    string
	access     access
	operations operations
}

// documentedRoutes lists the same operations as openapi.json.
var documentedRoutes = []route{
	{"/v1/files", accessTenant, operations{http.MethodPost: (*call).postFile}},
	{"/v1/files/{sha256}", accessTenant, operations{
		http.MethodPut: (*call).putFile, http.MethodGet: (*call).getFile, http.MethodHead: (*call).getFile,
	}},
	{"/v1/envelopes", accessTenant, operations{http.MethodPost: (*call).createEnvelope}},
	{"/v1/envelopes/{id}", accessTenant, operations{http.MethodGet: (*call).getEnvelope}},
	{"/v1/envelopes/{id}/actions", accessTenant, operations{http.MethodPost: (*call).applyAction}},
	{"/v1/bulk-sends", accessTenant, operations{http.MethodPost: (*call).sendBulk}},
	{"/v1/status", accessTenant | accessOperator, operations{http.MethodGet: (*call).getStatus}},
	{"/v1/admin/site/mode", accessOperator, operations{http.MethodPut: (*call).setSiteMode}},
	{"/v1/admin/site/declare-peer-destroyed", accessOperator, operations{http.MethodPost: (*call).declarePeerDestroyed}},
	{"/v1/keys", accessPublic, operations{http.MethodGet: (*call).getKeys}},
	{"/healthz", accessPublic, operations{http.MethodGet: (*call).getHealth}},
	{"/readyz", accessPublic, operations{http.MethodGet: (*call).getReadiness}},
	{"/openapi.json", accessPublic, operations{http.MethodGet: (*call).getOpenAPIDocument}},
}

var profileRoute = route{"/debug/pprof/{name...}", accessOperator, operations{http.MethodGet: (*call).getProfile}}

func newHandler(options Options, limits limits) http.Handler {
	s := &server{Options: options, limits: limits, admission: newAdmission(limits)}
	// The patterns name no method, because ServeMux would answer a wrong one in plain text.
	mux := http.NewServeMux()
	for _, route := range append([]route{profileRoute}, documentedRoutes...) {
		mux.Handle(route.pattern, s.wrapHandler(route.dispatchCall))
	}
	mux.Handle("/", s.wrapHandler(func(c *call) error {
		return problem.Errorf(problem.NotFound, "path %.200q matches no route", c.request.URL.Path)
	}))
	return mux
}

func (r route) dispatchCall(c *call) error {
	handle := r.operations[c.request.Method]
	if handle == nil && c.request.Method == http.MethodHead {
		handle = r.operations[http.MethodGet]
	}
	if handle == nil {
		allowed := strings.Join(slices.Sorted(maps.Keys(r.operations)), ", ")
		c.writer.Header().Set("Allow", allowed)
		return problem.Errorf(codeMethodNotAllowed, "method %.20q is not allowed for %s; expected %s", c.request.Method, r.pattern, allowed)
	}
	if r.access != accessPublic {
		if err := c.authorizeToken(r.access); err != nil {
			return err
		}
	}
	// Probes and operators must get through to a node that tenants have overloaded.
	if r.access != accessPublic && !c.identity.IsOperator {
		if err := c.reservations.reserveAmount(&c.admission.requestCount, 1); err != nil {
			return err
		}
	}
	return handle(c)
}

// authorizeToken sets c.identity from the bearer token.
func (c *call) authorizeToken(accepted access) (err error) {
	scheme, token, _ := strings.Cut(c.request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return problem.Errorf(problem.Unauthenticated, `header Authorization must have the form "Bearer TOKEN"`)
	}
	c.identity, err = c.Verifier.VerifyToken(strings.TrimSpace(token))
	switch {
	case err != nil:
		return problem.Errorf(problem.Unauthenticated, "header Authorization: %v", err)
	case c.identity.IsOperator && accepted&accessOperator == 0:
		return problem.Errorf(codeForbidden, "this operation requires a tenant's token, not an operator's")
	case !c.identity.IsOperator && accepted&accessTenant == 0:
		return problem.Errorf(codeForbidden, "this operation requires an operator's token, not a tenant's")
	}
	return nil
}
