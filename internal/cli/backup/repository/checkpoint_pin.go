package repository

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"
)

const (
	// checkpointPinsPrefix precedes the ID of the pinned checkpoint.
	checkpointPinsPrefix = "checkpoint-pins/"
	// checkpointPinLifetime far exceeds the 15 minutes for which a store accepts the signature of a request.
	checkpointPinLifetime = 24 * time.Hour
)

// checkpointPin keeps the segments of a checkpoint of which a write request has failed. The store may still apply that
// request, which then replaces a newer checkpoint.
type checkpointPin struct {
	ExpiryTime time.Time `json:"expiry_time"`
	Segments   []Segment `json:"segments"`
}

func (c *Checkpoint) listSegments() []Segment {
	return slices.Concat(slices.Collect(maps.Values(c.Inventory))...)
}

// addCheckpointPin also works after ctx has ended. If the store fails, the process writes the pin before it deletes a segment.
func (r *Repository) addCheckpointPin(ctx context.Context, checkpoint *Checkpoint) error {
	r.unstoredPins.Store(checkpointPinsPrefix+checkpoint.ID, checkpointPin{time.Now().Add(checkpointPinLifetime), checkpoint.listSegments()})
	ctx, cancel := r.detachContext(ctx)
	defer cancel()
	return r.storeCheckpointPins(ctx)
}

func (r *Repository) storeCheckpointPins(ctx context.Context) error {
	for objectKey, pin := range r.unstoredPins.Range {
		if err := r.putJSON(ctx, objectKey.(string), pin); err != nil {
			return err
		}
		r.unstoredPins.Delete(objectKey)
	}
	return nil
}

// collectPinnedSegments also deletes the pins that have expired or are damaged.
func (r *Repository) collectPinnedSegments(ctx context.Context) (segments []Segment, _ error) {
	if err := r.storeCheckpointPins(ctx); err != nil {
		return nil, err
	}
	for objectKey, err := range r.listValidKeys(ctx, checkpointPinsPrefix) {
		var pin checkpointPin
		if err == nil {
			err = r.readJSON(ctx, objectKey, &pin)
		}
		if errors.Is(err, ErrDamaged) || err == nil && time.Now().After(pin.ExpiryTime) {
			pin, err = checkpointPin{}, r.eraseObjects(ctx, objectKey)
		}
		if err != nil {
			return nil, err
		}
		segments = append(segments, pin.Segments...)
	}
	return segments, nil
}
