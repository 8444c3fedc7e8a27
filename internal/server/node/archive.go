package node

import (
	"path/filepath"
	"time"

	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/store/archiver"
)

func (n *node) newArchiveProvider() *sitearchive.Provider {
	return sitearchive.NewProvider(sitearchive.Options{
		ClusterID: n.process.ID, Site: n.process.Self.GetSite(), ShardCount: n.process.ShardCount, OpenStore: n.environment.OpenObjectStore,
		GetAttachment: func() sitearchive.Attachment {
			record := n.siteMap.GetMap().GetArchive()
			return sitearchive.Attachment{
				ID: record.GetId(), Generation: record.GetGeneration(), IsConfigured: record.GetIsConfigured(),
				Location: record.GetLocation(), CredentialsFile: record.GetCredentialsFile(), Endpoint: record.GetEndpoint(),
				ArchiveAfter: time.Duration(record.GetArchiveAfterNanoseconds()), IsEvictionEnabled: record.GetIsEvictionEnabled(),
			}
		},
	})
}

// createArchiver follows the creation of n.files and n.shards.
func (n *node) createArchiver() {
	n.archiver = archiver.New(archiver.Options{
		Transport: n.transport, IsUp: n.liveness.IsUp, SiteMap: n.siteMap, Shards: n.shards, ShardCount: n.process.ShardCount, Archives: n.archives,
		Files: n.files, Packs: n.packs, Budget: n.background, Memory: n.admission.Memory, SpoolDirectory: filepath.Join(n.dataDirectory, "spool"), GetTime: n.clock.GuessTime,
		EraseWithin: n.process.GetEraseWithin(), Configured: n.process.Archives[n.process.Self.GetSite().String()], IsPeerSiteGone: n.liveness.IsPeerSiteGone, GetPeerNodes: n.getPeerNodes,
	})
	n.shards.SetArchiver(n.archiver)
}

func (n *node) startArchiver() {
	n.archiver.Start()
	n.cleanups = append(n.cleanups, n.archiver.Close)
}
