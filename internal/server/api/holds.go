package api

import (
	"math"
	"net/http"
	"strconv"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/auth"
	"serafin.example/store/internal/domain/custody"
)

// holdsRevisionHeaderName is a header of the response to a list of holds, and the optional condition of a release.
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

func (c *call) placeHold() error {
	return c.changeHold(func(key ids.EnvelopeKey, name string) error { return c.Store.PlaceHold(c.ctx, key, name) })
}

func (c *call) releaseHold() (err error) {
	seenRevision := uint64(math.MaxInt64)
	if value := c.exchange.GetHeader(holdsRevisionHeaderName); c.exchange.CountHeaders(holdsRevisionHeaderName) > 0 {
		if seenRevision, err = strconv.ParseUint(string(value), 10, 63); err != nil {
			return problem.Errorf(problem.InvalidRequest, "header %s is %.80q; expected its value from a list of the holds", holdsRevisionHeaderName, value)
		}
	}
	return c.changeHold(func(key ids.EnvelopeKey, name string) error {
		return c.Store.ReleaseHold(c.ctx, key, name, int64(seenRevision))
	})
}

func (c *call) changeHold(change func(key ids.EnvelopeKey, name string) error) error {
	name := c.getLastSegment()
	if failure := custody.CheckHoldName(name); failure != nil {
		return failure
	}
	key, err := c.getEnvelopeKey()
	if err != nil {
		return err
	}
	if err := change(key, name); err != nil {
		return err
	}
	c.writeHeader(http.StatusNoContent, 0)
	return nil
}
