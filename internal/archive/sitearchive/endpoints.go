package sitearchive

import (
	"fmt"
	"slices"
	"strings"

	"serafin.example/store/internal/archive/objectstore"
)

// JoinEndpoints returns the value of Attachment.Endpoint for the endpoints of a site's nodes.
func JoinEndpoints(endpoints []string) string {
	return strings.TrimSpace(strings.Join(slices.Compact(slices.Sorted(slices.Values(endpoints))), " "))
}

// IsOtherEndpoint takes a result of JoinEndpoints, which is empty if the endpoints are not known.
func IsOtherEndpoint(attached, endpoint string) bool {
	return attached != "" && !slices.Contains(strings.Fields(attached), endpoint)
}

// checkEndpoint refuses a server that no attachment has probed, because a copy of the archive has its identity but may lack bundles.
func (a Attachment) checkEndpoint() error {
	if a.Endpoint == "" {
		return nil
	}
	endpoint, err := objectstore.ReadEndpoint(a.Location, a.CredentialsFile)
	if err == nil && IsOtherEndpoint(a.Endpoint, endpoint) {
		return fmt.Errorf("%s has endpoint %s, but the archive was attached at %s; restore the file, or run `serafin archive attach --location %s`",
			a.CredentialsFile, endpoint, a.Endpoint, a.Location)
	}
	return err
}
