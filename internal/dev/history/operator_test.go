package history

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"serafin.example/store/client"
)

func TestOperatorIsAllowedOnlyForLostDiskWithRestartAndGrant(t *testing.T) {
	for faults, expected := range map[string]bool{
		"kill b,wipe a1,kill a2":         true,
		"kill b,damage a1,kill a":        true,
		"kill b,rollback a1,rollback a2": true,
		"kill b,remount a1,kill a":       true,
		"kill b,remount a1,remount a2":   false,
		"wipe witness,wipe a1,kill a":    true,
		"kill witness,wipe a1,wipe a2":   false,
		"kill witness,wipe a1,kill a":    false,
		"kill b,wipe a1":                 false,
		"kill b,damage a1,kill a1":       false,
		"kill b,rollback a1,kill a2":     false,
		"kill b,unmount a1,unmount a2":   false,
		"kill b,wipe b1,kill a":          false,
		"wipe a1,wipe a2,wipe a3":        false,
	} {
		var recorded History
		for fault := range strings.SplitSeq(faults, ",") {
			kind, target, _ := strings.Cut(fault, " ")
			recorded.Faults = append(recorded.Faults, Fault{Kind: FaultKind(kind), Target: target, Interval: Interval{End: time.Second}})
		}
		require.Equal(t, expected, recorded.MayNeedOperator("a", 0), faults)
	}
}

func TestEarlierFaultAllowsOperatorOnlyIfItKilledTheSiteSinceTheLastSync(t *testing.T) {
	const startTime = 10 * time.Second
	for name, test := range map[string]struct {
		kind, laterKind FaultKind
		target          string
		syncTime        time.Duration
		isAllowed       bool
	}{
		"site killed since the sync":  {Kill, Wipe, "a", time.Second, true},
		"site killed before the sync": {Kill, Wipe, "a", 4 * time.Second, false},
		"other site killed":           {Kill, Wipe, "b", time.Second, false},
		"node killed":                 {Kill, Wipe, "a2", time.Second, false},
		"no lost disk":                {Kill, Kill, "a", time.Second, false},
		"repaired wipe":               {Wipe, Kill, "a", time.Second, false},
	} {
		inSync := &Operation{Target: Target{Site: "a"}, SiteStatus: &client.SiteStatus{State: client.StateInSync}}
		inSync.Start, inSync.End = test.syncTime, test.syncTime
		recorded := History{Operations: []*Operation{inSync}, Faults: []Fault{
			{Kind: test.kind, Target: test.target, Interval: Interval{Start: 2 * time.Second, End: 3 * time.Second}},
			{Kind: Cut, Target: "a", Peer: "b", Interval: Interval{Start: 5 * time.Second, End: 6 * time.Second}},
			{Kind: test.laterKind, Target: "a1", Interval: Interval{Start: startTime, End: startTime + time.Second}},
		}}
		require.Equal(t, test.isAllowed, recorded.MayNeedOperator("a", startTime), name)
	}
}

func TestRemountAllowsOperatorOnlyDuringAnotherNodesStartup(t *testing.T) {
	const restartTime = 5 * time.Second
	for remountDelay, expected := range map[time.Duration]bool{417 * time.Millisecond: true, 1100 * time.Millisecond: false} {
		recorded := History{Faults: []Fault{
			{Kind: Kill, Target: "b", Interval: Interval{End: restartTime}},
			{Kind: Kill, Target: "a", Interval: Interval{Start: 4 * time.Second, End: restartTime}},
			{Kind: Remount, Target: "a2", Interval: Interval{Start: restartTime + remountDelay, End: 7 * time.Second}},
		}}
		require.Equal(t, expected, recorded.MayNeedOperator("a", 0), "remountDelay %s", remountDelay)
	}
}
