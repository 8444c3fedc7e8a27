package api

import (
	"math"
	"net/url"
	"strconv"

	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/domain/storeapi"
)

// parseReadOptions reads the query parameters min_version and consistency, and ignores all others.
func parseReadOptions(rawQuery string) (options storeapi.ReadOptions, err error) {
	if rawQuery == "" {
		return options, nil
	}
	// URL.Query would drop a malformed min_version, and the answer could then be older.
	query, err := url.ParseQuery(rawQuery)
	if err != nil {
		return options, problem.Errorf(problem.InvalidRequest, "query %.80q is malformed", rawQuery)
	}
	for _, text := range query["min_version"] {
		version, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return options, problem.Errorf(problem.InvalidRequest, "min_version is %.80q; expected an integer from 0", text)
		}
		options.MinVersion = max(options.MinVersion, uint32(min(version, math.MaxUint32)))
	}
	for _, text := range query["consistency"] {
		if options.IsSession = text == "session"; !options.IsSession {
			return options, problem.Errorf(problem.InvalidRequest, "consistency is %.80q; expected session, or no such parameter for a fresh read", text)
		}
	}
	if options.IsSession && !query.Has("min_version") {
		return options, problem.Errorf(problem.InvalidRequest, "min_version is missing; consistency=session requires it")
	}
	return options, nil
}
