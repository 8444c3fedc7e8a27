package coordinator

import "serafin.example/store/internal/domain/storeapi"

// ComputeSiteStatus applies the rules of GetStatus to the summaries of single nodes. peerNodes is
// empty if the peer site cannot be reached. The fields that come from the site map stay zero.
func ComputeSiteStatus(localNodes, peerNodes []*Summary, shardCount int) storeapi.Status {
	addSummaries := func(nodes []*Summary) *Summary {
		total := &Summary{}
		for _, node := range nodes {
			total.addSummary(node)
		}
		return total
	}
	if len(peerNodes) == 0 {
		return computeStatus(addSummaries(localNodes), nil, shardCount)
	}
	return computeStatus(addSummaries(localNodes), addSummaries(peerNodes), shardCount)
}
