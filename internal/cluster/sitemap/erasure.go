package sitemap

import (
	"context"
	"time"
)

// GetErasedBefore returns the site's watermark: no member holds a byte of a purge that the site applied earlier.
func (m *Map) GetErasedBefore() time.Time { return time.UnixMicro(m.record.ErasedBeforeUnixMicro) }

// SetErasedBefore commits the result of GetErasedBefore.
func (m *Manager) SetErasedBefore(ctx context.Context, watermark time.Time) error {
	return m.commitCleanupChange(ctx, func(successor *MapRecord) { successor.ErasedBeforeUnixMicro = watermark.UnixMicro() })
}
