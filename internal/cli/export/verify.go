package export

import (
	"cmp"
	"context"
	"crypto"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-json-experiment/json"
	"golang.org/x/text/unicode/norm"

	"serafin.example/store/client"
	"serafin.example/store/internal/domain/storeapi"
)

// maxSmallFileSize is the limit for the manifest and the keys.
const maxSmallFileSize = 1 << 20

// KeySource says where the key that verified the seal came from.
type KeySource string

const (
	// KeysTrusted means that the caller supplied the keys.
	KeysTrusted KeySource = "trusted"
	// KeysFromExport means that whoever made the export chose the keys.
	KeysFromExport KeySource = "export"
	// KeysUnused means that the envelope has no seal.
	KeysUnused KeySource = "none"
)

// Report describes an export whose hash chain, seal and files are consistent.
type Report struct {
	Record    *client.Record
	Files     []File
	KeySource KeySource
	KeyID     string
	// KeyThumbprint is the RFC 7638 SHA-256 thumbprint of the seal's key. Unlike KeyID it cannot be chosen.
	KeyThumbprint string
}

// VerifyExport checks the ZIP file or extracted directory at path, and writes nothing. With trustedKeys, the
// envelope must have a seal by one of them. With nil, the export's own keys are used.
func VerifyExport(ctx context.Context, path string, trustedKeys *client.KeySet) (*Report, error) {
	listed, closer, err := openEntries(path)
	if err != nil {
		return nil, err
	}
	defer closer.Close()
	return listed.verifyAll(ctx, trustedKeys)
}

func (e entries) verifyAll(ctx context.Context, trustedKeys *client.KeySet) (*Report, error) {
	if err := e.checkManifest(); err != nil {
		return nil, err
	}
	record, err := e.takeRecord()
	if err != nil {
		return nil, err
	}
	keys, err := e.takeKeys()
	if err != nil {
		return nil, err
	}
	report := &Report{Record: record, Files: ListFiles(record), KeySource: KeysFromExport}
	if trustedKeys != nil {
		keys, report.KeySource = trustedKeys, KeysTrusted
	}
	if err := record.Verify(keys); err != nil {
		return nil, fmt.Errorf("%s: %w", recordPath, err)
	}
	if err := e.verifyFiles(ctx, report.Files); err != nil {
		return nil, err
	}
	switch {
	case record.Seal != "" || record.ImportSeal != "":
		return report, report.describeKey(keys)
	case trustedKeys != nil:
		// Otherwise anyone could pass this check by cutting the last step and the seal off a record.
		return nil, fmt.Errorf("the envelope has status %q and no seal, so the trusted keys cannot prove its origin", record.Status)
	}
	report.KeySource = KeysUnused
	return report, nil
}

func (e entries) checkManifest() error {
	data, err := e.takeFile(manifestPath, maxSmallFileSize)
	if err != nil {
		return err
	}
	var parsed manifest
	if err := json.Unmarshal(data, &parsed); err != nil {
		return fmt.Errorf("%s: %w", manifestPath, err)
	}
	if parsed != currentManifest {
		return fmt.Errorf("%s has format %.40q version %d; expected %q version %d", manifestPath, parsed.Format, parsed.Version, currentManifest.Format, currentManifest.Version)
	}
	return nil
}

func (e entries) takeKeys() (*client.KeySet, error) {
	data, err := e.takeFile(keysPath, maxSmallFileSize)
	if err != nil {
		return nil, err
	}
	keys, err := client.ParseKeySet(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keysPath, err)
	}
	return keys, nil
}

func (e entries) takeRecord() (*client.Record, error) {
	data, err := e.takeFile(recordPath, maxRecordSize)
	if err != nil {
		return nil, err
	}
	record, err := parseRecord(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", recordPath, err)
	}
	return record, nil
}

// verifyFiles reports every file that is missing or changed, and every entry that the record does not list.
func (e entries) verifyFiles(ctx context.Context, files []File) error {
	paths := slices.Sorted(maps.Keys(e))
	var errs []error
	for _, file := range files {
		if err := ctx.Err(); err != nil {
			return err
		}
		index := slices.IndexFunc(paths, func(path string) bool { return strings.HasPrefix(path, filesDirectory+file.getPrefix()) })
		if index < 0 {
			errs = append(errs, fmt.Errorf("file %d (%.80q) of step %d is missing", file.Number, file.Name, file.Version))
			continue
		}
		if err := e.verifyEntry(paths[index], file); err != nil {
			errs = append(errs, fmt.Errorf("entry %.200q: %w", paths[index], err))
		}
		paths = slices.Delete(paths, index, index+1)
	}
	for _, path := range paths {
		errs = append(errs, fmt.Errorf("entry %.200q is not a file of the record", path))
	}
	return errors.Join(errs...)
}

func (e entries) verifyEntry(path string, file File) error {
	if expected := filesDirectory + file.GetLocalName(); !e[path].isExtracted && norm.NFC.String(path) != norm.NFC.String(expected) {
		return fmt.Errorf("the record has the name %q", expected)
	}
	reader, err := e[path].open()
	if err != nil {
		return err
	}
	defer reader.Close()
	return file.VerifyContent(reader)
}

// VerifyContent checks the size and the hash of content. It reads at most one byte beyond the size.
func (f File) VerifyContent(content io.Reader) error {
	hasher := sha256.New()
	size, err := io.Copy(hasher, io.LimitReader(content, min(f.Size, storeapi.MaxFileSize)+1))
	switch actual := client.Hash(hasher.Sum(nil)); {
	case err != nil:
		return err
	case size != f.Size || size > storeapi.MaxFileSize:
		return fmt.Errorf("the size differs from the record's %d bytes", f.Size)
	case actual != f.SHA256:
		return fmt.Errorf("the SHA-256 is %s, but the record has %s", actual, f.SHA256)
	}
	return nil
}

// describeKey identifies the key that Record.Verify has accepted the seal with.
func (r *Report) describeKey(keys *client.KeySet) error {
	signature, err := jose.ParseSignedCompact(cmp.Or(r.Record.Seal, r.Record.ImportSeal), []jose.SignatureAlgorithm{jose.EdDSA})
	if err != nil {
		return err
	}
	r.KeyID = signature.Signatures[0].Header.KeyID
	r.KeyThumbprint, err = ComputeThumbprint((&jose.JSONWebKeySet{Keys: keys.Keys}).Key(r.KeyID)[0])
	return err
}

// ComputeThumbprint returns the RFC 7638 SHA-256 thumbprint of key.
func ComputeThumbprint(key jose.JSONWebKey) (string, error) {
	thumbprint, err := key.Thumbprint(crypto.SHA256)
	return base64.RawURLEncoding.EncodeToString(thumbprint), err
}
