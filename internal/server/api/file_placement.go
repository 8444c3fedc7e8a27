package api

// nodeHeaderName names the answering node, so that a client can match its own URLs with the file placement.
const nodeHeaderName = "Serafin-Node"

// getFilePlacement lists the replicas of each file group. See journal/file-routing.md.
func (c *call) getFilePlacement() error {
	groups, err := c.Store.ListFileReplicas(c.ctx)
	if err != nil {
		return err
	}
	return c.writeValue(map[string]any{"groups": groups})
}
