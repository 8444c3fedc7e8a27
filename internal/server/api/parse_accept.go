package api

import (
	"mime"
	"strconv"
	"strings"
)

// prefersJSONArray reports whether the values of Accept prefer application/json to NDJSON. A wildcard keeps NDJSON
// whatever its weight, because HTTP libraries send it beside application/json by default, also for programs that parse NDJSON.
func prefersJSONArray(values []string) bool {
	weights := map[string]float64{}
	for list := strings.Join(values, ","); list != ""; {
		var element string
		element, list = cutOutsideQuotes(list, ',')
		if mediaType, parameters, err := mime.ParseMediaType(element); err == nil {
			if weights[mediaType], err = strconv.ParseFloat(parameters["q"], 64); err != nil {
				weights[mediaType] = 1
			}
		}
	}
	lineWeight, isListed := weights[contentTypeNDJSON]
	return weights[contentTypeJSON] > lineWeight && (isListed || weights["*/*"] == 0 && weights["application/*"] == 0)
}
