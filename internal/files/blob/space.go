package blob

import "serafin.example/store/internal/files/pack"

// IsSpaceExhausted reports whether this node's disk has reached pack.SpaceExhausted.
func (s *Service) IsSpaceExhausted() bool {
	return s.options.Packs.GetSpaceLevel() >= pack.SpaceExhausted
}

// HasSpaceMargin reports whether this node has twice its reserve free.
func (s *Service) HasSpaceMargin() bool { return s.options.Packs.HasSpaceMargin() }
