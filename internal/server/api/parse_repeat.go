package api

import (
	"strconv"
	"strings"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/net/httpserver"
)

const (
	otherSiteHeaderName = "Serafin-Tried-Other-Site"
	rowsHeaderName      = "Serafin-Rows"
)

// parseOtherSiteHeader reports whether the client says that an attempt at the other site has an unknown outcome.
func parseOtherSiteHeader(exchange httpserver.Exchange) (bool, error) {
	valueCount, value := exchange.CountHeaders(otherSiteHeaderName), string(exchange.GetHeader(otherSiteHeaderName))
	if valueCount > 1 || valueCount == 1 && value != "true" && value != "false" {
		return false, problem.Errorf(problem.InvalidRequest,
			"header %s occurs %d times, first as %.80q; expected true or false, once", otherSiteHeaderName, valueCount, value)
	}
	return value == "true", nil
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
