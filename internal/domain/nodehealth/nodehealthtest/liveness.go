// Package nodehealthtest replaces the failure detector in tests.
package nodehealthtest

import "serafin.example/store/internal/base/ids"

// Liveness implements nodehealth.Liveness. In its zero value all nodes are up.
type Liveness struct {
	IsNodeUp   func(ids.NodeID) bool
	IsPeerGone func() bool
}

// IsUp implements nodehealth.Liveness.
func (l Liveness) IsUp(node ids.NodeID) bool { return l.IsNodeUp == nil || l.IsNodeUp(node) }

// IsPeerSiteGone implements nodehealth.Liveness.
func (l Liveness) IsPeerSiteGone() bool { return l.IsPeerGone != nil && l.IsPeerGone() }

// ReportFailure implements nodehealth.Liveness.
func (Liveness) ReportFailure(ids.NodeID) {}
