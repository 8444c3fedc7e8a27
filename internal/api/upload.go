package api

import (
	"net/http"
	"strconv"

	"serafin.example/store/internal/ids"
	"serafin.example/store/internal/problem"
	"serafin.example/store/internal/service"
)

func (c *call) putFile() error {
	hash, err := c.getPathHash()
	if err != nil {
		return err
	}
	return c.storeFile(&hash)
}

func (c *call) postFile() error { return c.storeFile(nil) }

func (c *call) getPathHash() (ids.Hash, error) {
	hash, err := ids.ParseHash(c.pathValue)
	if err != nil {
		return ids.Hash{}, problem.Errorf(problem.InvalidRequest, "path parameter sha256 is invalid: %v", err)
	}
	return hash, nil
}

func (c *call) storeFile(expectedHash *ids.Hash) error {
	if c.request.ContentLength > service.MaxFileSize {
		return newLengthError(c.request.ContentLength, service.MaxFileSize)
	}
	if err := c.reserveUploadBuffer(); err != nil {
		return err
	}
	receipt, err := c.Store.PutFile(c.ctx, c.identity.Tenant, expectedHash, &fileReader{source: &c.body})
	if err != nil {
		return err
	}
	hash, status := receipt.Key.GetHash().String(), http.StatusOK
	if receipt.IsNew {
		status = http.StatusCreated
		c.exchange.AddHeader("Location", "/v1/files/"+hash)
	}
	c.writeAppended(status, func(buffer []byte) []byte {
		buffer = append(append(buffer, `{"sha256":"`...), hash...)
		buffer = strconv.AppendInt(append(buffer, `","size":`...), receipt.Size, 10)
		buffer = append(append(buffer, `,"durability":"`...), receipt.Durability...)
		return append(buffer, `"}`...)
	})
	return nil
}

// reserveUploadBuffer charges the memory in which the store buffers the request body.
func (c *call) reserveUploadBuffer() error {
	size := int64(storeBufferSize)
	if c.request.ContentLength >= 0 {
		size = min(size, c.request.ContentLength)
	}
	return c.reservations.reserveAmount(&c.admission.fileBytes, size)
}
