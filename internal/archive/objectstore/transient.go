package objectstore

import (
	"errors"
	"io"
	"net"
	"net/http"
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
	_, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
