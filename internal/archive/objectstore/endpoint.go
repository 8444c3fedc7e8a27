package objectstore

import (
	"fmt"
	"os"
)

// ReadEndpoint returns the server that Open would use for location now. It is empty for a directory.
func ReadEndpoint(location, credentialsFile string) (string, error) {
	if !IsS3(location) {
		return "", nil
	}
	content, err := os.ReadFile(credentialsFile)
	if err != nil {
		return "", err
	}
	_, endpoint, err := parseCredentials(content)
	if err != nil {
		return "", fmt.Errorf("credentials file %s: %w", credentialsFile, err)
	}
	return endpoint.Scheme + "://" + endpoint.Host, nil
}
