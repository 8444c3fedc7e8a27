package api

import (
	"encoding/json"
	"net/http"
)

// WriteJSON answers a request of a Route with status 200 and value, which no cache may store.
func WriteJSON(writer http.ResponseWriter, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", contentTypeJSON)
	writer.Header().Set("Cache-Control", cacheControlNever)
	_, _ = writer.Write(append(encoded, '\n')) // Fails only if the client has disconnected.
	return nil
}
