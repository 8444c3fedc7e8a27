package api

import (
	"encoding/hex"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/domain/failover"
	"serafin.example/store/internal/domain/storeapi"
)

const (
	defaultListLimit = 50
	defaultFeedLimit = 100
	maxPageLimit     = 1000
	maxWaitSeconds   = 60
)

// queryParser reads typed query parameters. The first error is kept.
type queryParser struct {
	values url.Values
	err    error
}

// newQueryParser refuses unknown, repeated and empty parameters: an ignored filter would select other
// people's envelopes. Only cursor may be empty, so that a loop can start with an empty variable.
func newQueryParser(rawQuery string, names ...string) *queryParser {
	p := &queryParser{}
	var err error
	if p.values, err = url.ParseQuery(rawQuery); err != nil {
		p.rejectQuery("query %.80q is malformed", rawQuery)
	}
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		switch values := p.values[name]; {
		case !slices.Contains(names, name):
			p.rejectQuery("parameter %.80q is unknown; expected %s", name, strings.Join(names, ", "))
		case len(values) > 1:
			p.rejectQuery("%s occurs %d times; expected at most one", name, len(values))
		case values[0] == "" && name != "cursor":
			p.rejectQuery("%s is empty", name)
		}
	}
	return p
}

func (p *queryParser) rejectQuery(format string, arguments ...any) {
	if p.err == nil {
		p.err = problem.Errorf(problem.InvalidRequest, format, arguments...)
	}
}

func (p *queryParser) readInteger(name string, defaultValue, minimum, maximum int) int {
	if !p.values.Has(name) {
		return defaultValue
	}
	value, err := strconv.Atoi(p.values.Get(name))
	if err != nil || value < minimum || value > maximum {
		p.rejectQuery("%s is %.80q; expected an integer from %d to %d", name, p.values.Get(name), minimum, maximum)
	}
	return value
}

func (p *queryParser) readTime(name string) *time.Time {
	if !p.values.Has(name) {
		return nil
	}
	instant, isValid := parseTime(p.values.Get(name))
	if !isValid {
		p.rejectQuery(`%s is %.80q; expected an RFC 3339 time such as %s, with any "+" written as %%2B`, name, p.values.Get(name), exampleTime)
	}
	return &instant
}

// readTerm returns the zero Term if the query names none.
func (p *queryParser) readTerm() envelope.Term {
	var terms []envelope.Term
	if p.values.Has("pending_email") {
		terms = append(terms, envelope.NewEmailTerm(p.values.Get("pending_email")))
	}
	if p.values.Has("external_id") {
		terms = append(terms, envelope.NewExternalIDTerm(p.values.Get("external_id")))
	}
	if text := p.values.Get("bulk_send_id"); text != "" {
		id, err := hex.DecodeString(text)
		if err != nil || len(id) != digestLength {
			p.rejectQuery("bulk_send_id is %.80q; expected the value from a receipt of the bulk send", text)
		}
		terms = append(terms, envelope.NewBulkSendTerm(id))
	}
	if len(terms) > 1 {
		p.rejectQuery("pending_email, bulk_send_id and external_id exclude each other; the query has %d of them", len(terms))
	}
	return append(terms, envelope.Term{})[0]
}

// parseListQuery parses the query of GET /v1/envelopes.
func parseListQuery(rawQuery string) (storeapi.ListQuery, error) {
	p := newQueryParser(rawQuery, "status", "party_email", "pending_email", "bulk_send_id", "external_id", "created_from", "created_before", "limit", "cursor")
	query := storeapi.ListQuery{
		Term: p.readTerm(), CreatedFrom: p.readTime("created_from"), CreatedBefore: p.readTime("created_before"),
		Limit: p.readInteger("limit", defaultListLimit, 1, maxPageLimit), Cursor: p.values.Get("cursor"),
	}
	if email := p.values.Get("party_email"); email != "" {
		query.PartyEmailTerm = envelope.NewEmailTerm(email)
	}
	if name := p.values.Get("status"); name != "" {
		status, ok := envelope.ParseStatus(name)
		if !ok {
			p.rejectQuery("status is %.80q; expected sent, awaiting_seal, completed, declined, voided or expired", name)
		}
		query.Status = &status
	} else if p.values.Has("pending_email") {
		// No other status has a pending party, so this only saves scans.
		query.Status = new(envelope.Status_STATUS_SENT)
	}
	return query, p.err
}

// parseFeedQuery parses the query of GET /v1/events.
func parseFeedQuery(rawQuery string) (storeapi.FeedQuery, error) {
	p := newQueryParser(rawQuery, "cursor", "limit", "wait_seconds")
	query := storeapi.FeedQuery{
		Cursor: p.values.Get("cursor"), Limit: p.readInteger("limit", defaultFeedLimit, 1, maxPageLimit),
		Wait: time.Duration(p.readInteger("wait_seconds", 0, 0, maxWaitSeconds)) * time.Second,
	}
	return query, p.err
}

// CheckDeclaration returns the error of checkDisks, which may be nil, unless the query of declare-peer-destroyed waives it.
func CheckDeclaration(rawQuery string, checkDisks func() error) error {
	p := newQueryParser(rawQuery, "accept_old_disks")
	if acceptsOldDisks := p.readBoolean("accept_old_disks"); p.err != nil || acceptsOldDisks || checkDisks == nil {
		return p.err
	}
	return checkDisks()
}

// ParseRecoveryQuery returns the parameters of a request to recover a site.
func ParseRecoveryQuery(rawQuery string) (site string, confirmation failover.OperatorConfirmation, err error) {
	p := newQueryParser(rawQuery, "site", "confirm_newest_disks", "confirm_data_loss")
	if p.readBoolean("confirm_newest_disks") {
		confirmation = failover.ConfirmsNewestDisks
	}
	if p.readBoolean("confirm_data_loss") {
		confirmation = failover.ConfirmsDataLoss
	}
	return p.values.Get("site"), confirmation, p.err
}

// ParseConfirmationQuery returns the value of the boolean parameter name, which is the only one that the request may have.
func ParseConfirmationQuery(rawQuery, name string) (isConfirmed bool, err error) {
	p := newQueryParser(rawQuery, name)
	isConfirmed = p.readBoolean(name)
	return isConfirmed, p.err
}

func (p *queryParser) readBoolean(name string) bool {
	value := p.values.Get(name)
	if value != "" && value != "true" && value != "false" {
		p.rejectQuery("%s is %.80q; expected true or false", name, value)
	}
	return value == "true"
}
