package api

import (
	"strconv"
	"strings"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
	"serafin.example/store/internal/net/httpserver"
)

const (
	otherSiteHeaderName        = "Serafin-Tried-Other-Site"
	triedSiteHeaderName        = "Serafin-Tried-Site"
	strictForwardingHeaderName = "Serafin-Strict-Forwarding"
	rowsHeaderName             = "Serafin-Rows"
)

var peerAttemptsByValue = map[string]storeapi.PeerAttempt{"false": storeapi.NoPeerAttempt, "true": storeapi.UnknownPeerAttempt, "strict": storeapi.StrictPeerAttempt}

// parsePeerAttempt returns what the request states about earlier attempts at the site that is not this node's.
func (c *call) parsePeerAttempt() (storeapi.PeerAttempt, error) {
	attempt, err := c.parseTriedSiteHeaders()
	valueCount, value := c.exchange.CountHeaders(strictForwardingHeaderName), string(c.exchange.GetHeader(strictForwardingHeaderName))
	switch {
	case err != nil || valueCount == 0:
	case valueCount > 1 || value != "true" && value != "false":
		err = problem.Errorf(problem.InvalidRequest, "header %s occurs %d times, first as %.80q; expected true or false, once", strictForwardingHeaderName, valueCount, value)
	case value == "true" && attempt == storeapi.NoPeerAttempt:
		attempt = storeapi.StrictForwardedAttempt
	}
	return attempt, err
}

func (c *call) parseTriedSiteHeaders() (storeapi.PeerAttempt, error) {
	attempt, err := parseOtherSiteHeader(c.exchange)
	valueCount := c.exchange.CountHeaders(triedSiteHeaderName)
	if err != nil || valueCount == 0 {
		return attempt, err
	}
	value := string(c.exchange.GetHeader(triedSiteHeaderName))
	sites, mode, _ := strings.Cut(value, ";")
	siteAttempt, isValid := peerAttemptsByValue[strings.TrimSpace(mode)]
	for site := range strings.SplitSeq(sites, ",") {
		switch site = strings.TrimSpace(site); site {
		case "a", "b":
			if !strings.HasPrefix(c.NodeName, site) && attempt != storeapi.StrictPeerAttempt && siteAttempt != storeapi.NoPeerAttempt {
				attempt = siteAttempt
			}
		case "unknown": // A load balancer that spans both sites replaces it.
		default:
			isValid = false
		}
	}
	if valueCount > 1 || !isValid {
		return attempt, problem.Errorf(problem.InvalidRequest,
			"header %s occurs %d times, first as %.80q; expected a list of a, b and unknown, and then ;true or ;strict, once", triedSiteHeaderName, valueCount, value)
	}
	return attempt, nil
}

func parseOtherSiteHeader(exchange httpserver.Exchange) (storeapi.PeerAttempt, error) {
	valueCount, value := exchange.CountHeaders(otherSiteHeaderName), string(exchange.GetHeader(otherSiteHeaderName))
	attempt, isValid := peerAttemptsByValue[value]
	if valueCount > 1 || valueCount == 1 && !isValid {
		return attempt, problem.Errorf(problem.InvalidRequest,
			"header %s occurs %d times, first as %.80q; expected true, strict or false, once", otherSiteHeaderName, valueCount, value)
	}
	return attempt, nil
}

// parseRowsHeader returns a value for service.BulkSend.SelectedRows.
func parseRowsHeader(exchange httpserver.Exchange, rowCount int) ([]bool, error) {
	if valueCount := exchange.CountHeaders(rowsHeaderName); valueCount == 0 {
		return nil, nil
	} else if valueCount > 1 {
		return nil, problem.Errorf(problem.InvalidRequest, "header %s occurs %d times; expected at most one", rowsHeaderName, valueCount)
	}
	isSelected, nextIndex := make([]bool, rowCount), uint64(0)
	for element := range strings.SplitSeq(string(exchange.GetHeader(rowsHeaderName)), ",") {
		firstText, lastText, isRange := strings.Cut(strings.TrimSpace(element), "-")
		if !isRange {
			lastText = firstText
		}
		firstIndex, firstErr := strconv.ParseUint(firstText, 10, 32)
		lastIndex, lastErr := strconv.ParseUint(lastText, 10, 32)
		if firstErr != nil || lastErr != nil || firstIndex < nextIndex || lastIndex < firstIndex || lastIndex >= uint64(rowCount) {
			return nil, problem.Errorf(problem.InvalidRequest,
				"header %s has the element %.80q; expected ascending indexes or ranges below %d, such as 0-9,12", rowsHeaderName, element, rowCount)
		}
		for nextIndex = firstIndex; nextIndex <= lastIndex; nextIndex++ {
			isSelected[nextIndex] = true
		}
	}
	return isSelected, nil
}
