package objectstore

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	miniocredentials "github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"serafin.example/store/internal/base/watchdog"
)

const (
	defaultRegion = "us-east-1"
	// maxS3AttemptCount is low, because each caller has its own repeats or another source.
	maxS3AttemptCount      = 3
	maxIdleConnectionCount = 256
	// maxSingleUploadSize is the limit of S3. Up to it, an interrupted write leaves no parts to erase.
	maxSingleUploadSize = 5 << 30
	uploadListPageSize  = 1000
)

type s3Store struct {
	client minio.Core
	bucket string
	// keyPrefix is empty or ends with a slash.
	keyPrefix string
}

func openS3(location, credentialsFile string) (Store, error) {
	bucket, keyPrefix, _ := strings.Cut(strings.TrimSuffix(strings.TrimPrefix(location, s3Scheme), "/")+"/", "/")
	err := s3utils.CheckValidBucketName(bucket)
	if err == nil && keyPrefix != "" {
		err = validatePrefix(keyPrefix)
	}
	if err != nil {
		return nil, fmt.Errorf("location %q: %w", location, err)
	}
	if credentialsFile == "" {
		return nil, fmt.Errorf("location %q needs --credentials-file, a JSON file with endpoint, access_key_id and secret_access_key", location)
	}
	client, err := newS3Client(credentialsFile)
	if err != nil {
		return nil, fmt.Errorf("credentials file %s: %w", credentialsFile, err)
	}
	return &s3Store{client: minio.Core{Client: client}, bucket: bucket, keyPrefix: keyPrefix}, nil
}

// newS3Client sets the endpoint, the region and the keys, so that the library discovers none of them.
func newS3Client(credentialsFile string) (*minio.Client, error) {
	content, err := os.ReadFile(credentialsFile)
	if err != nil {
		return nil, err
	}
	credentials, endpoint, err := parseCredentials(content)
	if err != nil {
		return nil, err
	}
	isSecure := endpoint.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.Proxy, transport.DialContext = nil, addProgressTimeout(transport.DialContext)
	transport.MaxIdleConnsPerHost = maxIdleConnectionCount
	if caFile := credentials.CAFile; caFile != "" {
		if !filepath.IsAbs(caFile) {
			caFile = filepath.Join(filepath.Dir(credentialsFile), caFile)
		}
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return nil, fmt.Errorf("ca_file: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("ca_file %s has no PEM certificate", caFile)
		}
	}
	return minio.New(endpoint.Host, &minio.Options{
		Creds:      miniocredentials.NewStaticV4(credentials.AccessKeyID, credentials.SecretAccessKey, ""),
		Secure:     isSecure,
		Region:     cmp.Or(credentials.Region, defaultRegion),
		Transport:  writeTrackingTransport{transport},
		MaxRetries: maxS3AttemptCount,
	})
}

func (s *s3Store) wrapError(operation, key string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %s%s/%s%s: %w", operation, s3Scheme, s.bucket, s.keyPrefix, key, err)
}

func (s *s3Store) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	if err := validateKey(key); err != nil {
		return err
	}
	// Over HTTPS the library does not sign the payload, so only Content-MD5 lets the server refuse changed bytes.
	options := minio.PutObjectOptions{DisableMultipart: size <= maxSingleUploadSize, SendContentMd5: true}
	_, err := s.client.Client.PutObject(ctx, s.bucket, s.keyPrefix+key, body, size, options)
	return s.wrapError("write", key, err)
}

func (s *s3Store) Get(ctx context.Context, key string, offset, length int64) (io.ReadCloser, error) {
	err := validateKey(key)
	var options minio.GetObjectOptions
	if length != ToEnd { // HTTP has no empty range.
		err = errors.Join(err, options.SetRange(offset, offset+max(length, 1)-1))
	} else if offset > 0 {
		err = errors.Join(err, options.SetRange(offset, 0))
	}
	if err != nil {
		return nil, err
	}
	body, _, _, err := s.client.GetObject(ctx, s.bucket, s.keyPrefix+key, options)
	switch response := minio.ToErrorResponse(err); {
	case response.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return http.NoBody, nil
	case response.Code == minio.NoSuchKey && response.XMLName.Local == "":
		// The library assigns that code to any 404 whose body it cannot decode.
		return nil, s.wrapError("read", key, errors.New("status 404 without an S3 error document, as from a proxy that has no route"))
	case response.Code == minio.NoSuchKey:
		return nil, s.wrapError("read", key, ErrNotFound)
	case err != nil:
		return nil, s.wrapError("read", key, err)
	case length == 0:
		return http.NoBody, body.Close()
	}
	return body, nil
}

func (s *s3Store) GetUncached(ctx context.Context, key string) (io.ReadCloser, error) {
	return s.Get(ctx, key, 0, ToEnd)
}

func (s *s3Store) List(ctx context.Context, prefix, startAfter string) iter.Seq2[Object, error] {
	options := minio.ListObjectsOptions{Prefix: s.keyPrefix + prefix, Recursive: true}
	if startAfter != "" && startAfter >= prefix {
		options.StartAfter = s.keyPrefix + startAfter
	}
	return func(yield func(Object, error) bool) {
		var err error
		for info := range s.client.ListObjectsIter(ctx, s.bucket, options) {
			if err = info.Err; err != nil {
				break
			}
			object := Object{Key: strings.TrimPrefix(info.Key, s.keyPrefix), Size: info.Size, ModificationTime: info.LastModified}
			if !strings.HasSuffix(info.Key, "/") && !yield(object, nil) {
				return
			}
		}
		// The library ends a canceled listing without an error, which would make it look complete.
		if err = cmp.Or(err, ctx.Err()); err != nil {
			yield(Object{}, s.wrapError("list", prefix, err))
		}
	}
}

func (s *s3Store) ListRemnants(ctx context.Context, prefix string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		yieldKey := func(key string) error {
			if !yield(strings.TrimPrefix(key, s.keyPrefix), nil) {
				return fs.SkipAll
			}
			return nil
		}
		err := validatePrefix(prefix)
		if err == nil {
			err = s.visitUploads(ctx, s.keyPrefix+prefix, func(upload minio.ObjectMultipartInfo) error { return yieldKey(upload.Key) })
		}
		if err == nil {
			err = s.visitVersions(ctx, s.keyPrefix+prefix, func(info minio.ObjectInfo) error {
				if watchdog.ReportProgress(ctx); info.IsLatest {
					return nil
				}
				return yieldKey(info.Key)
			})
		}
		if err != nil && !errors.Is(err, fs.SkipAll) {
			yield("", s.wrapError("list the versions and uploads of", prefix, err))
		}
	}
}

func (s *s3Store) Erase(ctx context.Context, prefix string) error {
	err := validatePrefix(prefix)
	if err == nil {
		err = s.visitUploads(ctx, s.keyPrefix+prefix, func(upload minio.ObjectMultipartInfo) error {
			return s.client.AbortMultipartUpload(ctx, s.bucket, upload.Key, upload.UploadID)
		})
	}
	if err == nil {
		err = s.visitVersions(ctx, s.keyPrefix+prefix, func(info minio.ObjectInfo) error {
			return s.client.RemoveObject(ctx, s.bucket, info.Key, minio.RemoveObjectOptions{VersionID: info.VersionID})
		})
	}
	return s.wrapError("erase", prefix, err)
}

func (s *s3Store) visitUploads(ctx context.Context, prefix string, visit func(minio.ObjectMultipartInfo) error) error {
	for page := (minio.ListMultipartUploadsResult{IsTruncated: true}); page.IsTruncated; {
		var err error
		if page, err = s.client.ListMultipartUploads(ctx, s.bucket, prefix, page.NextKeyMarker, page.NextUploadIDMarker, "", uploadListPageSize); err != nil {
			return err
		}
		for _, upload := range page.Uploads {
			if !strings.HasPrefix(upload.Key, prefix) {
				continue
			}
			if err := visit(upload); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *s3Store) visitVersions(ctx context.Context, prefix string, visit func(minio.ObjectInfo) error) error {
	for info := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix, Recursive: true, WithVersions: true}) {
		if info.Err != nil {
			return info.Err
		}
		if strings.HasSuffix(info.Key, "/") {
			continue
		}
		if err := visit(info); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (s *s3Store) GetLockPeriod(ctx context.Context) (time.Duration, error) {
	const day = 24 * time.Hour
	_, _, validity, unit, err := s.client.GetObjectLockConfig(ctx, s.bucket)
	switch {
	case err != nil && minio.ToErrorResponse(err).Code != "ObjectLockConfigurationNotFoundError":
		return 0, s.wrapError("read the Object Lock configuration of", "", err)
	case validity == nil || unit == nil:
		return 0, nil
	case *unit == minio.Years:
		return time.Duration(*validity) * 366 * day, nil
	}
	return time.Duration(*validity) * day, nil
}
