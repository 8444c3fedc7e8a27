package envelope

import "serafin.example/store/internal/base/clusterversion"

// initialLimits apply to a shard that has committed none.
var initialLimits = NewLimits(clusterversion.Initial)

// NewLimits returns the limits that a shard commits together with a cluster version.
func NewLimits(version clusterversion.Version) *Limits {
	return &Limits{
		MaxStepCount: MaxStepCount, MaxViewVersion: MaxViewVersion, MaxViewSize: MaxViewSize, MaxFileCount: MaxFileCount,
		AllowsVoidBeforeSeal: version >= clusterversion.ExtendedRules, TracksReattachedFiles: version >= clusterversion.CorrectedRules,
	}
}
