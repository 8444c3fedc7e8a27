package api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"regexp"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	importsPattern      = "/v1/imports"
	importDryRunPattern = "/v1/imports/dry-run"
)

// One record per token and hour costs nothing. A record per import would add two steps to each, and a round trip before it.
var importPolicies = Policies{http.MethodPost: {Scopes: auth.ScopeImport, Audit: &Audit{Operation: "import", IsBulk: true, AllowsSingleSite: true}}}

var importDryRunPolicies = Policies{http.MethodPost: {Scopes: auth.ScopeImport}}

// filePolicies lets a token with only the scope import upload the files of its imports.
var filePolicies = Policies{
	http.MethodGet: {Scopes: auth.ScopeRead}, http.MethodPost: {Scopes: auth.ScopeWrite | auth.ScopeImport}, http.MethodPut: {Scopes: auth.ScopeWrite | auth.ScopeImport},
}

// importKeyPattern matches the results of deriveImportKey.
var importKeyPattern = regexp.MustCompile(`^import:[0-9a-f]{64}$`)

// deriveImportKey returns the idempotency key of an import that states none. Stored envelope ids depend on it.
func deriveImportKey(request *envelope.Request) string {
	digest := sha256.Sum256(appendText(appendText(nil, request.Import.Source), request.ExternalId))
	return "import:" + hex.EncodeToString(digest[:])
}

// checkReservedKey refuses a key with which request would take the identity of an import other than itself.
func checkReservedKey(request *envelope.Request) error {
	if !importKeyPattern.MatchString(request.IdempotencyKey) || request.IsImport() && request.IdempotencyKey == deriveImportKey(request) {
		return nil
	}
	return problem.Errorf(problem.InvalidRequest, "header Idempotency-Key is %q; the form import:SHA256 is reserved for the identities of imports", request.IdempotencyKey)
}

func (c *call) importEnvelope() error { return c.submitCreate(c.parsePastImport) }

// explainReusedKey names the members from which the key of an import was derived.
func explainReusedKey(request *envelope.Request, err error) error {
	if !request.IsImport() || !problem.HasCode(err, problem.IdempotencyKeyReused) || request.IdempotencyKey != deriveImportKey(request) {
		return err
	}
	return problem.Permanentf(problem.IdempotencyKeyReused, "external_id %.80q of source %.80q was already imported with other content", request.ExternalId, request.Import.Source)
}

// checkImport answers what an import would, without its files and without a change.
func (c *call) checkImport() error {
	key, err := parseIdempotencyKey(c.exchange)
	if err != nil {
		return err
	}
	if isMultipart(c.exchange.GetHeader("Content-Type")) {
		return problem.Errorf(problem.InvalidRequest, "a dry run takes only the JSON of an import, not %s", multipartMediaType)
	}
	data, err := c.readJSONBody(maxJSONLength)
	if err != nil {
		return err
	}
	request, err := c.parsePastImport(data)
	if err != nil {
		return err
	}
	setIdempotencyKey(request, key)
	if err := checkReservedKey(request); err != nil {
		return err
	}
	receipt, err := c.Store.CreateEnvelope(c.ctx, c.identity.Tenant, request, nil, storeapi.WriteOptions{IsDryRun: true})
	if err != nil && !problem.HasCode(err, problem.NotFound) {
		return explainReusedKey(request, err)
	}
	c.writeAppended(http.StatusOK, func(buffer []byte) []byte {
		if err != nil {
			return fmt.Appendf(buffer, `{"imported":false,"fingerprint":"%x"}`, computeFingerprint(request))
		}
		return append(appendReceiptMembers(append(buffer, `{"imported":true,"receipt":{`...), receipt), "}}"...)
	})
	return nil
}
