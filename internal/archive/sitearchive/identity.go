package sitearchive

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"

	"serafin.example/store/internal/archive/objectstore"
)

const (
	// IdentityKey is the key of the object that names the archive's owner.
	IdentityKey     = "identity"
	maxIdentitySize = 4096
)

var (
	// ErrNoIdentity means that the store answers, and has no object IdentityKey.
	ErrNoIdentity = errors.New("the object `identity` is missing")
	// ErrForeignIdentity means that the object IdentityKey is not that of the expected archive.
	ErrForeignIdentity = errors.New("the object `identity` does not match")
)

type identity struct {
	ClusterID  string `json:"cluster_id"`
	Site       string `json:"site"`
	ArchiveID  string `json:"archive_id"`
	Generation int64  `json:"generation,omitzero"`
}

// Identity is the content of the object IdentityKey. The fields are those of Attachment.
type Identity struct {
	ID         uint64
	Generation int64
}

// FormatID returns the form in which operators see an archive id.
func FormatID(id uint64) string { return fmt.Sprintf("%016x", id) }

// ReadIdentity returns the store's identity, if that names this cluster and this site.
func (a *Archive) ReadIdentity(ctx context.Context) (Identity, error) {
	encoded, err := objectstore.ReadAll(ctx, a.Store, IdentityKey, maxIdentitySize)
	if errors.Is(err, objectstore.ErrNotFound) {
		return Identity{}, fmt.Errorf("archive at %s: %w", a.Location, ErrNoIdentity)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("read the identity of the archive at %s: %w", a.Location, err)
	}
	var found identity
	decodeErr := json.Unmarshal(encoded, &found)
	id, parseErr := strconv.ParseUint(found.ArchiveID, 16, 64)
	switch {
	case decodeErr != nil || parseErr != nil || id == 0:
		return Identity{}, a.newMismatchError("it is malformed")
	case found.ClusterID != a.options.ClusterID:
		return Identity{}, a.newMismatchError("it names cluster %.64q, not %q", found.ClusterID, a.options.ClusterID)
	case found.Site != a.options.Site.String():
		return Identity{}, a.newMismatchError("it names site %.8q, not %q; each site needs its own archive", found.Site, a.options.Site)
	}
	return Identity{id, found.Generation}, nil
}

func (a *Archive) newMismatchError(format string, arguments ...any) error {
	return fmt.Errorf("archive at %s: %w: %s", a.Location, ErrForeignIdentity, fmt.Sprintf(format, arguments...))
}

// CheckIdentity must precede a write, and follow the listing on which "not found" rests. Its error is never objectstore.ErrNotFound.
func (a *Archive) CheckIdentity(ctx context.Context) error {
	switch found, err := a.ReadIdentity(ctx); {
	case err != nil:
		return err
	case found.ID != a.ID:
		return a.newMismatchError("it names archive %s, not %s", FormatID(found.ID), FormatID(a.ID))
	case found.Generation < a.Generation: // A higher one precedes its attachment.
		return a.newMismatchError("it is a copy from before the last move or upgrade; to use it, attach it with --location")
	}
	return nil
}

// WriteIdentity makes the store an archive of this site.
func (a *Archive) WriteIdentity(ctx context.Context, written Identity) error {
	encoded, err := json.Marshal(identity{a.options.ClusterID, a.options.Site.String(), FormatID(written.ID), written.Generation})
	if err != nil {
		return err
	}
	return a.Store.Put(ctx, IdentityKey, int64(len(encoded)), bytes.NewReader(encoded))
}
