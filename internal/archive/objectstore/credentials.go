package objectstore

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Credentials is the content of a credentials file, which is JSON.
type Credentials struct {
	// Endpoint is http://HOST:PORT or https://HOST:PORT.
	Endpoint string `json:"endpoint"`
	// Region defaults to us-east-1.
	Region          string `json:"region,omitempty"`
	AccessKeyID     string `json:"access_key_id"`
	SecretAccessKey string `json:"secret_access_key"`
	// CAFile replaces the root certificates of the system. A relative path starts at the credentials file.
	CAFile string `json:"ca_file,omitempty"`
}

// parseCredentials never quotes a value in an error, because any value may be a secret.
func parseCredentials(content []byte) (Credentials, *url.URL, error) {
	var credentials Credentials
	decoder := json.NewDecoder(transform.NewReader(bytes.NewReader(content), unicode.BOMOverride(transform.Nop)))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&credentials); err != nil {
		return credentials, nil, fmt.Errorf("expected a JSON object with endpoint, access_key_id and secret_access_key: %w", err)
	}
	if decoder.More() {
		return credentials, nil, errors.New("text follows the JSON object")
	}
	if credentials.AccessKeyID == "" || credentials.SecretAccessKey == "" {
		return credentials, nil, errors.New("access_key_id and secret_access_key are required")
	}
	endpoint, err := url.Parse(credentials.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" || endpoint.User != nil || endpoint.RequestURI() != "/" {
		return credentials, nil, errors.New("endpoint must be http://HOST[:PORT] or https://HOST[:PORT]")
	}
	return credentials, endpoint, nil
}
