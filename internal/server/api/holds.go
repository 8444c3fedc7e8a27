package api

import (
	"context"
	"math"
	"net/http"
	"strconv"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/custody"
)

// holdsRevisionHeaderName is a header of the response to a list of holds, and the optional condition of a change.
const holdsRevisionHeaderName = "Serafin-Holds-Revision"

var holdPolicies = Policies{
	http.MethodGet:    {Scopes: auth.ScopeRead | auth.ScopeHold},
	http.MethodPut:    {Scopes: auth.ScopeHold, Audit: &Audit{Operation: "hold", Describe: describeHold, check: (*call).checkHoldTarget}},
	http.MethodDelete: {Scopes: auth.ScopeHold, Audit: &Audit{Operation: "release", Describe: describeHold, check: (*call).checkHoldTarget}},
}

func describeHold(request *http.Request) (target, detail string, err error) {
	name := request.PathValue("name")
	if failure := custody.CheckHoldName(name); failure != nil {
		return "", "", failure
	}
	return "", name, nil
}

// checkHoldTarget refuses a request for an unknown or purged envelope, or one that the other site cannot confirm.
func (c *call) checkHoldTarget() error {
	key, err := c.getEnvelopeKey()
	if err == nil {
		err = c.Store.CheckHoldChange(c.ctx, key)
	}
	return err
}

func (c *call) listHolds() error {
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	holds, err := c.Store.ListHolds(c.ctx, key)
	if err != nil {
		return err
	}
	c.exchange.AddHeader(holdsRevisionHeaderName, strconv.FormatInt(holds.Revision, 10))
	return c.writeValue(map[string][]string{"holds": holds.Names})
}

func (c *call) placeHold() error { return c.changeHold(c.Store.PlaceHold) }

func (c *call) releaseHold() error { return c.changeHold(c.Store.ReleaseHold) }

func (c *call) changeHold(change func(ctx context.Context, key ids.EnvelopeKey, name string, seenRevision int64) error) (err error) {
	seenRevision := uint64(math.MaxInt64)
	if value := c.exchange.GetHeader(holdsRevisionHeaderName); c.exchange.CountHeaders(holdsRevisionHeaderName) > 0 {
		if seenRevision, err = strconv.ParseUint(string(value), 10, 63); err != nil {
			return problem.Errorf(problem.InvalidRequest, "header %s is %.80q; expected its value from a list of the holds", holdsRevisionHeaderName, value)
		}
	}
	name := c.getLastSegment()
	if failure := custody.CheckHoldName(name); failure != nil {
		return failure
	}
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	// The client may have repeated the request at another node, and then reversed it.
	if err := c.refuseAbandonedRequest(); err != nil {
		return err
	}
	if err := change(c.ctx, key, name, int64(seenRevision)); err != nil {
		return err
	}
	c.writeHeader(http.StatusNoContent, 0)
	return nil
}
