package repository

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/go-jose/go-jose/v4"

	"serafin.example/store/internal/archive/bundle"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/backupapi"
)

// PutBundle stores a bundle whose Header.Record is an encoded backupapi.Record.
func (r *Repository) PutBundle(ctx context.Context, entry *Entry, built *bundle.Bundle, isOpen bool) error {
	objectName := BundleName{Name: built.Name, IsOpen: isOpen}.getObjectName()
	return entry.addObject(objectName, r.putObject(ctx, entry.getPrefix()+objectName, built.Size, built.NewReader()))
}

// PutTombstone takes a record that has a tombstone.
func (r *Repository) PutTombstone(ctx context.Context, entry *Entry, record *backupapi.Record) error {
	encoded, err := record.MarshalVT()
	if err != nil {
		return err
	}
	return entry.addObject(tombstoneName, r.putBytes(ctx, entry.getPrefix()+tombstoneName, encoded))
}

// ReadTombstone returns a record that has a tombstone.
func (r *Repository) ReadTombstone(ctx context.Context, entry Entry) (*backupapi.Record, error) {
	record := &backupapi.Record{}
	return record, r.readBytes(ctx, entry.getPrefix()+tombstoneName, func(encoded []byte) error {
		if err := record.UnmarshalVT(encoded); err != nil || record.Tombstone == nil {
			return errors.New("it is not a tombstone")
		}
		return record.Verify(entry.Key, jose.JSONWebKeySet{})
	})
}

// Envelope is a verified bundle.
type Envelope struct {
	Record *backupapi.Record
	files  bundle.FileTable
	roots  spool
	// SealKeys has the keys that the caller has passed, and the later ones of the repository if Record needs one.
	SealKeys jose.JSONWebKeySet
	// rootOffsets locates each root in roots.
	rootOffsets map[ids.Hash]int64
}

// ListSharedRoots returns the roots that a bundle of tenant leaves out.
func ListSharedRoots(tenant ids.Tenant, files bundle.FileTable) (roots []ids.FileInfo) {
	for _, file := range files {
		if root := (ids.FileInfo{Key: ids.NewFileKey(tenant, file.Root.Hash), Size: file.Root.Size}); file.IsExternal() && !slices.Contains(roots, root) {
			roots = append(roots, root)
		}
	}
	return roots
}

// readManifest does not read the files.
func (r *Repository) readManifest(ctx context.Context, entry Entry, name BundleName, decode func(*bundle.Manifest) error) error {
	return r.readObject(ctx, entry.getPrefix()+name.getObjectName(), func(plaintext io.Reader) error {
		manifest, err := bundle.ReadManifest(plaintext)
		if err != nil {
			return err
		}
		if manifest.EnvelopeKey != entry.Key || manifest.StepHash != name.StepHash {
			return errors.New("it is another bundle than its name says")
		}
		return decode(manifest)
	})
}

// ReadRecord returns the record of a bundle, without a check of its files, hash chain or seal.
func (r *Repository) ReadRecord(ctx context.Context, entry Entry, name BundleName) (*backupapi.Record, error) {
	record := &backupapi.Record{}
	return record, r.readManifest(ctx, entry, name, func(manifest *bundle.Manifest) error { return record.UnmarshalVT(manifest.Record) })
}

// ReadSharedRoots is ListSharedRoots for a stored bundle.
func (r *Repository) ReadSharedRoots(ctx context.Context, entry Entry, name BundleName) (roots []ids.FileInfo, err error) {
	err = r.readManifest(ctx, entry, name, func(manifest *bundle.Manifest) error {
		roots = ListSharedRoots(entry.Key.GetTenant(), manifest.Files)
		return nil
	})
	return roots, err
}

func (r *Repository) readBundle(ctx context.Context, entry Entry, name BundleName, sealKeys jose.JSONWebKeySet, loaded *Envelope) error {
	objectKey := entry.getPrefix() + name.getObjectName()
	err := r.readObject(ctx, objectKey, func(plaintext io.Reader) error {
		manifest, err := bundle.Verify(plaintext, name.Name, func(root bundle.File, content io.Reader) error {
			if loaded.rootOffsets == nil {
				return nil
			}
			loaded.rootOffsets[root.Hash] = loaded.roots.size
			_, err := io.Copy(&loaded.roots, content)
			return err
		})
		if err != nil {
			return err
		}
		loaded.Record, loaded.files = &backupapi.Record{}, manifest.Files
		if err := loaded.Record.UnmarshalVT(manifest.Record); err != nil {
			return err
		}
		return loaded.verifyRecord(entry.Key, name, sealKeys)
	})
	if loaded.SealKeys = sealKeys; !errors.Is(err, backupapi.ErrUnknownSealKey) {
		return err
	}
	// A run stores a key before the first bundle that it has sealed, which may be after the caller has read sealKeys.
	stored, err := r.ReadSealKeys(ctx)
	if IgnoreDamage(err) != nil {
		return err
	}
	loaded.SealKeys.Keys = slices.Concat(sealKeys.Keys, slices.DeleteFunc(stored.Keys, func(key jose.JSONWebKey) bool { return len(sealKeys.Key(key.KeyID)) > 0 }))
	if err := loaded.verifyRecord(entry.Key, name, loaded.SealKeys); err != nil {
		return newDamageError(objectKey, err)
	}
	return nil
}

func (e *Envelope) verifyRecord(key ids.EnvelopeKey, name BundleName, sealKeys jose.JSONWebKeySet) error {
	if err := e.Record.Verify(key, sealKeys); err != nil {
		return err
	}
	if len(e.Record.Steps) != int(name.Version) || !e.Record.HasStep(name.Version, name.StepHash[:]) || e.Record.IsOpen() != name.IsOpen {
		return errors.New("its last step is not the one in its name")
	}
	for _, file := range e.Record.ListFiles() {
		if found, isFound := e.files.Find(file.Key.GetHash()); !isFound || found.Size != file.Size {
			return fmt.Errorf("it lacks file %s", file.Key.GetHash())
		}
	}
	return nil
}

// VerifyBundle checks a bundle's bytes, hash chain and seal. It returns the shared roots, which it does not check.
func (r *Repository) VerifyBundle(ctx context.Context, entry Entry, name BundleName, sealKeys jose.JSONWebKeySet) (*backupapi.Record, []ids.FileInfo, error) {
	var loaded Envelope
	if err := r.readBundle(ctx, entry, name, sealKeys, &loaded); err != nil {
		return nil, nil, err
	}
	return loaded.Record, ListSharedRoots(entry.Key.GetTenant(), loaded.files), nil
}

// LoadEnvelope is VerifyBundle, and also loads all files. The caller must call Close.
func (r *Repository) LoadEnvelope(ctx context.Context, entry Entry, name BundleName, sealKeys jose.JSONWebKeySet) (*Envelope, error) {
	loaded := &Envelope{rootOffsets: map[ids.Hash]int64{}}
	err := r.readBundle(ctx, entry, name, sealKeys, loaded)
	for _, root := range ListSharedRoots(entry.Key.GetTenant(), loaded.files) {
		if err == nil {
			loaded.rootOffsets[root.Key.GetHash()] = loaded.roots.size
			err = r.CopyRoot(ctx, root, &loaded.roots)
		}
	}
	if err != nil {
		loaded.Close()
		return nil, err
	}
	return loaded, nil
}

// OpenFile takes the hash of a file of Record. The reader is valid until Close.
func (e *Envelope) OpenFile(hash ids.Hash) *io.SectionReader {
	file, _ := e.files.Find(hash)
	return e.roots.newReader(e.rootOffsets[file.Root.Hash], file.Size)
}

// GetSize returns the bytes that the files occupy.
func (e *Envelope) GetSize() int64 { return e.roots.size }

// Close releases the files.
func (e *Envelope) Close() { e.roots.releaseStorage() }
