package node

import (
	"net/http"

	"serafin.example/store/internal/server/api"
)

// getWitnessRoute lets an operator reach the witness, which has no API of its own.
func (n *node) getWitnessRoute() api.Route {
	confirmDisk := func(writer http.ResponseWriter, request *http.Request) error {
		isDiskNewest, err := api.ParseConfirmationQuery(request.URL.RawQuery, "confirm_newest_disks")
		if err != nil {
			return err
		}
		if err := n.witness.ConfirmDisk(request.Context(), isDiskNewest); err != nil {
			return err
		}
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	describe := func(*http.Request) (target, detail string, _ error) { return "witness", "", nil }
	return api.Route{Pattern: "/v1/admin/witness/confirm-disk", Access: api.AccessOperator, Policies: api.AuditPost("witness_confirm_disk", describe), Handlers: map[string]api.Handler{http.MethodPost: confirmDisk}}
}
