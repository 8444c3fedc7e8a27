package cli

import (
	"context"
	"fmt"
)

// PlaceHolds places the hold on each envelope in turn, and stops at the first failure.
func (s Session) PlaceHolds(ctx context.Context, name string, envelopeIDs []string) error {
	for _, id := range envelopeIDs {
		if err := s.Client.PlaceHold(ctx, id, name); err != nil {
			return fmt.Errorf("place hold %q on %s: %w", name, id, err)
		}
		s.printResult(map[string]any{"envelope_id": id, "hold": name, "held": true}, "%s  placed %q", id, name)
	}
	return nil
}

// ReleaseHolds releases the hold of each envelope in turn, and stops at the first failure.
func (s Session) ReleaseHolds(ctx context.Context, name string, envelopeIDs []string) error {
	for _, id := range envelopeIDs {
		if err := s.Client.ReleaseHold(ctx, id, name); err != nil {
			return fmt.Errorf("release hold %q of %s: %w", name, id, err)
		}
		s.printResult(map[string]any{"envelope_id": id, "hold": name, "held": false}, "%s  released %q", id, name)
	}
	return nil
}

// ListHolds prints the holds of each envelope.
func (s Session) ListHolds(ctx context.Context, envelopeIDs []string) error {
	for _, id := range envelopeIDs {
		names, err := s.Client.ListHolds(ctx, id)
		if err != nil {
			return fmt.Errorf("list the holds of %s: %w", id, err)
		}
		s.printResult(map[string]any{"envelope_id": id, "holds": names}, "%s  %q", id, names)
	}
	return nil
}
