package objectstore

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"

	"github.com/minio/minio-go/v7"
)

var transientStatusCodes = []int{
	http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout,
}

// IsTransient reports whether err is that of an S3 request which was throttled, or has failed at a gateway or in the network.
func IsTransient(err error) bool {
	if response, isResponse := errors.AsType[minio.ErrorResponse](err); isResponse {
		return slices.Contains(transientStatusCodes, response.StatusCode) || response.Code == "RequestTimeout"
	}
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted || errors.Is(err, http.ErrSchemeMismatch) {
		return false
	}
	// Each failure before a response is a url.Error. The library replaces its cause by text if the connection was closed.
	_, lacksResponse := errors.AsType[*url.Error](err)
	_, isNetworkError := errors.AsType[*net.OpError](err)
	return lacksResponse || isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// IsThrottled reports whether the store has refused a request for its rate, which says nothing about the object.
// It is false for SlowDownRead, with which MinIO answers for an object that it cannot reconstruct.
func IsThrottled(err error) bool {
	response, _ := errors.AsType[minio.ErrorResponse](err)
	return response.StatusCode == http.StatusTooManyRequests || response.Code == "SlowDown"
}
