package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/records/crosssite"
)

func TestLossConcernsOnlySourcesThatMayHoldLostSteps(t *testing.T) {
	type event func(source, survivor *Header)
	replaceGroup := func(_, survivor *Header) { survivor.Protocol.Reseed() }
	loseGroup := func(source, survivor *Header) {
		sources := &crosssite.Sources{}
		sources.AddReplica(source.Protocol)
		survivor.addPeerGroupLoss("grant", sources)
		survivor.Protocol.Reseed()
	}
	loseOwnSteps := func(_, survivor *Header) { survivor.addPossibleLoss("old disks") }
	clearDefect := func(source, _ *Header) { source.Protocol.Recovery = nil }
	changeSite := func(source, _ *Header) { source.Protocol.Site = uint32(ids.SiteB) }
	damageHeader := func(source, _ *Header) { source.Protocol = nil }
	for name, test := range map[string]struct {
		events   []event
		expected bool
	}{
		"no loss":                       {[]event{replaceGroup}, false},
		"later group lost":              {[]event{replaceGroup, loseGroup}, false},
		"seed request repeated":         {[]event{replaceGroup, loseGroup, loseGroup, replaceGroup}, false},
		"own group lost":                {[]event{loseGroup}, true},
		"own and later group lost":      {[]event{loseGroup, loseGroup}, true},
		"earlier loss at the survivor":  {[]event{replaceGroup, loseOwnSteps, loseGroup}, true},
		"later loss at the survivor":    {[]event{replaceGroup, loseGroup, loseOwnSteps}, true},
		"source may have served again":  {[]event{replaceGroup, clearDefect, loseGroup}, true},
		"source of the surviving site":  {[]event{replaceGroup, loseGroup, changeSite}, true},
		"source with unreadable header": {[]event{replaceGroup, loseGroup, damageHeader}, true},
	} {
		source := &Header{Protocol: &crosssite.State{Site: uint32(ids.SiteA), LogPosition: 8, Recovery: &crosssite.Recovery{Defect: crosssite.Defect_DEFECT_OUTDATED}}}
		survivor := &Header{Protocol: &crosssite.State{Site: uint32(ids.SiteB), MirrorPosition: 9}}
		for _, applyEvent := range test.events {
			applyEvent(source, survivor)
		}
		require.Equal(t, test.expected, survivor.Loss.ConcernsSource(source), name)
	}
}

func TestLossIsLimitedToDeclaredPeerForSourcesBetweenDeclarations(t *testing.T) {
	_, survivor := newMemoryPair()
	survivor.header.ClusterVersion = uint32(clusterversion.FinalRules)
	var sources []*Header
	declarePeerDestroyed := func() {
		sources = append(sources, cloneMessage(survivor.header))
		survivor.commitCommand(&Command{Reseed: &Reseed{LossCause: "grant", ExpectedClosed: survivor.header.Protocol.Closed}})
		survivor.commitCommand(&Command{Merge: &Merge{Request: &MergeRequest{Action: MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS}}})
	}
	requireLimitedFrom := func(firstIndex int) {
		report := survivor.describeShard(nil).Loss
		for index, source := range sources {
			require.True(t, report.ConcernsSource(source))
			require.Equal(t, index >= firstIndex, report.IsLimitedToDeclaredPeer(source), "source %d of %d", index, len(sources))
		}
	}
	for range maxDeclarationScopeCount + 2 {
		declarePeerDestroyed()
		requireLimitedFrom(len(sources) - maxDeclarationScopeCount)
	}
	sources = append(sources, cloneMessage(survivor.header))
	survivor.commitCommand(&Command{Recover: &Recover{Change: &crosssite.RecoveryChange{}, LossCause: "old disks"}})
	requireLimitedFrom(len(sources))
	declarePeerDestroyed()
	requireLimitedFrom(len(sources) - 1)
}

func TestLossIsLimitedToDeclaredPeerOnlyWithoutOtherLoss(t *testing.T) {
	declaration, seedRequest := &Command{Reseed: &Reseed{LossCause: "grant"}}, &Command{Reseed: &Reseed{LossCause: "grant", PeerSources: &crosssite.Sources{}}}
	ownLoss := &Command{Recover: &Recover{Change: &crosssite.RecoveryChange{}, LossCause: "old disks"}}
	defect := &Command{Recover: &Recover{Change: &crosssite.RecoveryChange{Defect: crosssite.Defect_DEFECT_OUTDATED}}}
	acknowledgement := &Command{Merge: &Merge{Request: &MergeRequest{Action: MergeAction_MERGE_ACTION_ACKNOWLEDGE_LOSS}}}
	for name, test := range map[string]struct {
		commands []*Command
		expected bool
	}{
		"declaration":           {[]*Command{declaration}, true},
		"repeated declaration":  {[]*Command{declaration, declaration}, true},
		"acknowledged report":   {[]*Command{declaration, acknowledgement}, true},
		"earlier own loss":      {[]*Command{ownLoss, declaration}, false},
		"acknowledged own loss": {[]*Command{ownLoss, acknowledgement, declaration}, false},
		"later own loss":        {[]*Command{declaration, ownLoss}, false},
		"own loss in between":   {[]*Command{declaration, ownLoss, declaration}, false},
		"survivor has a defect": {[]*Command{defect, declaration}, false},
		"no declaration":        {[]*Command{seedRequest}, false},
	} {
		for _, version := range []clusterversion.Version{clusterversion.RevisedRules, clusterversion.FinalRules} {
			peer, survivor := newMemoryPair()
			survivor.header.ClusterVersion = uint32(version)
			source := cloneMessage(survivor.header)
			for _, command := range test.commands {
				if command.Reseed != nil {
					command.Reseed.ExpectedClosed = survivor.header.Protocol.Closed
				}
				survivor.commitCommand(command)
			}
			report := survivor.describeShard(nil).Loss
			require.True(t, report.ConcernsSource(source), name)
			require.Equal(t, test.expected && version == clusterversion.FinalRules, report.IsLimitedToDeclaredPeer(source), "%s at version %d", name, version)
			require.False(t, report.IsLimitedToDeclaredPeer(peer.header), "%s: source of the destroyed site", name)
			require.False(t, report.IsLimitedToDeclaredPeer(&Header{}), "%s: source with an unreadable header", name)
		}
	}
}
