package shard

import (
	"testing"

	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/crosssite"
	"serafin.example/store/internal/ids"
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
