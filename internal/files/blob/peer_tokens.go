package blob

import (
	"context"
	"errors"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/placement"
	"serafin.example/store/internal/net/transport"
)

// computeFileTokens gives token 0 to each of liveNodes that has no report, or no certificate for a group of which it is a replica.
func computeFileTokens(liveNodes []ids.NodeID, reports map[ids.NodeID]*CoverageReport, files *placement.Files) placement.FileTokens {
	tokens := placement.FileTokens{}
	for _, node := range liveNodes {
		token := reports[node].GetToken()
		var certified groupSet
		for _, certificate := range reports[node].GetCertificates() {
			for _, group := range new(decodeGroupSet(certificate.Groups)).listGroups() {
				if certificate.Tokens[uint32(node)] == token {
					certified.addGroup(group)
				}
			}
		}
		for index := range files.Groups {
			if isReplica(files.Groups[index].Nodes, node) && !certified.hasGroup(ids.FileGroup(index)) {
				token = 0
			}
		}
		tokens[uint32(node)] = token
	}
	return tokens
}

// serveFileTokens answers methodGetCoverage for the peer site, with one certificate that has no groups.
func (c *Coverage) serveFileTokens(ctx context.Context) ([]byte, error) {
	var liveNodes []ids.NodeID
	for _, node := range c.service.options.GetSiteNodes() {
		if c.service.isUp(node) {
			liveNodes = append(liveNodes, node)
		}
	}
	reports, files := c.collectReports(ctx), c.service.options.GetPlacement()
	tokens, gaps := computeFileTokens(liveNodes, reports, files), findSiteGaps(c.service.options.GetSiteNodes(), reports)
	gaps.invalidateTokens(tokens, files)
	return (&CoverageReport{
		Certificates: []*Certificate{{Tokens: tokens}}, AbsentNodes: gaps.absentNodes, StoreLossNodes: gaps.storeLossNodes,
		IsExhaustive: computeCoverage(reports, files).isExhaustive(),
	}).MarshalVT()
}

// FetchPeerTokens needs cluster version 3. From version 4 on, it fails if the peer site may lack files of this site's absent nodes.
func (c *Coverage) FetchPeerTokens(ctx context.Context) (placement.FileTokens, error) {
	report, err := c.fetchPeerReport(ctx)
	if err != nil {
		return nil, err
	}
	if !report.IsExhaustive {
		return nil, errors.New("a file group of the peer site has no exhaustive certificate")
	}
	return report.Certificates[0].Tokens, nil
}

// fetchPeerReport returns the reply of serveFileTokens.
func (c *Coverage) fetchPeerReport(ctx context.Context) (report *CoverageReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*coverageTimeout)
	defer cancel()
	err = c.service.selector.tryPartners(ctx, func(partner ids.NodeID) error {
		var reply CoverageReport
		if err := c.service.callNode(ctx, partner, transport.ChannelRequest, methodGetCoverage, &CoverageReport{}, &reply); err != nil {
			return err
		}
		if len(reply.Certificates) != 1 {
			return errors.New("the reply of the peer site has no tokens")
		}
		report = &reply
		return nil
	})
	return report, err
}
