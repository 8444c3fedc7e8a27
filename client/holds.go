package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
)

const holdsRevisionHeaderName = "Serafin-Holds-Revision"

// ListHolds returns the names of an envelope's legal holds, in ascending order. It omits those of the tenant.
func (c *Client) ListHolds(ctx context.Context, envelopeID string) ([]string, error) {
	names, _, err := c.readHolds(ctx, envelopeID)
	return names, err
}

func (c *Client) readHolds(ctx context.Context, envelopeID string) (names []string, revision string, err error) {
	path, err := getEnvelopePath(envelopeID)
	if err != nil {
		return nil, "", err
	}
	err = c.send(ctx, &call{method: http.MethodGet, path: path + "/holds", handleResponse: func(response *http.Response) error {
		data, err := readBody(response)
		if err != nil {
			return err
		}
		var result struct {
			Holds []string `json:"holds"`
		}
		if revision = response.Header.Get(holdsRevisionHeaderName); json.Unmarshal(data, &result) != nil || result.Holds == nil || revision == "" {
			return newVerificationError("response to GET %s/holds lacks the member holds or the header %s", path, holdsRevisionHeaderName)
		}
		names = result.Holds
		return nil
	}})
	return names, revision, err
}

// PlaceHold returns once no purge of the envelope can take effect, until every hold is released.
// No delayed attempt places it again after a release. If it is released during the call, the error may have CodeVersionConflict.
// The error is a *WriteError if an attempt may have taken effect, or still may.
func (c *Client) PlaceHold(ctx context.Context, envelopeID, name string) error {
	return c.changeHold(ctx, http.MethodPut, envelopeID, name)
}

// ReleaseHold ends a legal hold, and succeeds if there is none with that name. No delayed attempt ends a hold that is placed
// after the call. If one is placed during the call, the error may have CodeVersionConflict. Other errors are as for PlaceHold.
func (c *Client) ReleaseHold(ctx context.Context, envelopeID, name string) error {
	return c.changeHold(ctx, http.MethodDelete, envelopeID, name)
}

func (c *Client) changeHold(ctx context.Context, method, envelopeID, name string) error {
	path, err := getHoldPath(envelopeID, name)
	if err != nil {
		return err
	}
	_, revision, err := c.readHolds(ctx, envelopeID)
	if err != nil {
		return err
	}
	return c.sendUnkeyedWrite(ctx, &call{method: method, path: path, holdsRevision: revision})
}

// sendUnkeyedWrite returns a *WriteError only if the outcome is unknown.
func (c *Client) sendUnkeyedWrite(ctx context.Context, write *call) error {
	err := c.trackWrite(ctx, write, func() error { return c.send(ctx, write) })
	if !write.outcome.isUnknown {
		return errors.Unwrap(err)
	}
	return err
}

func getHoldPath(envelopeID, name string) (string, error) {
	if strings.Trim(name, ".") == "" || strings.Contains(name, "/") {
		return "", fmt.Errorf("hold name %q is not a path segment", name)
	}
	path, err := getEnvelopePath(envelopeID)
	return path + "/holds/" + name, err
}
