package contract_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const maxFileSize = 256 * mebibyte

func testFileUpload(t *testing.T, c *cluster) {
	nodes := c.getEndpoints()
	for index, size := range []int{0, 1, 400 * kibibyte, mebibyte, mebibyte + 1, 3*mebibyte + 17} {
		putFile, postedFile, uploader := newFile(size), newFile(size), nodes[index]
		upperCasePath := "/v1/files/" + strings.ToUpper(putFile.hash)
		uploader.send(t, request{method: http.MethodPut, path: upperCasePath, body: putFile.content}).requireStoredFile(t, putFile.hash, size, "two_site")
		// curl sends this content type unless it is told otherwise.
		formHeader := map[string]string{"Content-Type": "application/x-www-form-urlencoded"}
		post := request{method: http.MethodPost, path: "/v1/files", stream: bytes.NewReader(postedFile.content), header: formHeader}
		post.stream = io.MultiReader(post.stream) // Hides the length, which selects chunked encoding.
		uploader.send(t, post).requireStoredFile(t, postedFile.hash, size, "two_site")

		expectedETag := uploader.send(t, newGet(upperCasePath)).header.Get("ETag")
		require.Regexp(t, `^".+"$`, expectedETag)
		for _, node := range nodes {
			node.requireFile(t, putFile)
			node.requireFile(t, postedFile)
			head := node.send(t, request{method: http.MethodHead, path: putFile.getPath()})
			require.Equal(t, 200, head.status)
			require.Equal(t, expectedETag, head.header.Get("ETag"))
			require.Equal(t, strconv.Itoa(size), head.header.Get("Content-Length"))
		}
		nodes[(index+3)%len(nodes)].send(t, putFile.newPut()).requireStoredFile(t, putFile.hash, size, "two_site")
	}
}

func testFileRanges(t *testing.T, c *cluster) {
	c.runAtHomeAndAway(t, func(t *testing.T, creator, node endpoint) {
		for _, size := range []int{1000, 2*mebibyte + 1000} {
			document := newFile(size)
			creator.send(t, document.newPut()).requireStoredFile(t, document.hash, size, "two_site")
			getRange := func(value string) response {
				return node.send(t, request{method: http.MethodGet, path: document.getPath(), header: map[string]string{"Range": "bytes=" + value}})
			}
			for value, bounds := range map[string][2]int{
				"0-0": {0, 0}, "10-99": {10, 99}, "0-": {0, size - 1}, "900-": {900, size - 1}, "-10": {size - 10, size - 1},
				"990-99999999": {990, size - 1}, fmt.Sprintf("%d-%d", size/3, size-2): {size / 3, size - 2},
			} {
				answer := getRange(value)
				require.Equal(t, 206, answer.status, value)
				require.Equal(t, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1], size), answer.header.Get("Content-Range"))
				require.NotEmpty(t, answer.header.Get("ETag"))
				require.Equal(t, computeHash(document.content[bounds[0]:bounds[1]+1]), computeHash(answer.body), value)
			}
			problem := getRange(fmt.Sprintf("%d-", size)).decodeObject(t, 416, "application/problem+json")
			require.Equal(t, false, problem["retryable"])
		}
	})
}

func testInvalidFiles(t *testing.T, c *cluster) {
	node, remote := c.getEndpoint("a2"), c.getEndpoint("b2")
	for _, size := range []int{100, 2*mebibyte + 1} {
		claimed, sent := newFile(size), newFile(size)
		mismatch := request{method: http.MethodPut, path: claimed.getPath(), body: sent.content}
		node.send(t, mismatch).requireProblem(t, "hash_mismatch", claimed.hash)
		for _, reader := range []endpoint{node, remote} {
			reader.send(t, newGet(claimed.getPath())).requireProblem(t, "not_found")
			reader.send(t, newGet(sent.getPath())).requireProblem(t, "not_found")
		}
		node.send(t, claimed.newPut()).requireStoredFile(t, claimed.hash, size, "two_site")
		node.send(t, mismatch).requireProblem(t, "hash_mismatch")
		remote.requireFile(t, claimed)
	}
	for _, hash := range []string{"abc", strings.Repeat("g", 64), strings.Repeat("a", 63), strings.Repeat("a", 65)} {
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			node.send(t, request{method: method, path: "/v1/files/" + hash}).requireProblem(t, "invalid_request", "sha256", hash[:3])
		}
	}
}

func openRandomStream(seed byte, size int64) io.Reader {
	return io.LimitReader(rand.NewChaCha8([32]byte{seed}), size)
}

func computeStreamHash(t *testing.T, stream io.Reader) string {
	hasher := sha256.New()
	_, err := io.Copy(hasher, stream)
	require.NoError(t, err)
	return hex.EncodeToString(hasher.Sum(nil))
}

// readResidentSizes returns the RSS of each node in MiB.
func (c *cluster) readResidentSizes() (sizes []int) {
	for _, node := range c.file.Nodes {
		kibibytes, _ := strconv.Atoi(readProcessStatus(node.PID, "VmRSS")) // A node that is gone counts as 0.
		sizes = append(sizes, kibibytes/kibibyte)
	}
	return sizes
}

// requireBoundedMemory samples the RSS of each node until the test ends, and compares it with baseline.
func (c *cluster) requireBoundedMemory(t *testing.T, baseline []int) {
	const maxAddedMebibytes, samplingInterval = 100, 10 * time.Millisecond
	result := make(chan []int)
	go func() {
		addedSizes := make([]int, len(baseline))
		for ; t.Context().Err() == nil; time.Sleep(samplingInterval) {
			for index, size := range c.readResidentSizes() {
				addedSizes[index] = max(addedSizes[index], size-baseline[index])
			}
		}
		result <- addedSizes
	}()
	t.Cleanup(func() {
		addedSizes := <-result
		t.Logf("peak added RSS per node in MiB: %v", addedSizes)
		for index, size := range addedSizes {
			require.Less(t, size, maxAddedMebibytes, "added RSS of %s in MiB", c.file.Nodes[index].Name)
		}
	})
}

// testLargestFile compares every transfer with the memory before the first, so that retained memory counts.
func testLargestFile(t *testing.T, c *cluster) {
	baseline := c.readResidentSizes()
	for index, method := range []string{http.MethodPut, http.MethodPost, "multipart"} {
		t.Run(method, func(t *testing.T) {
			nodes := c.getEndpoints()
			uploader, downloader := nodes[2*index], nodes[(2*index+3)%len(nodes)]
			document := file{hash: computeStreamHash(t, openRandomStream(byte(index), maxFileSize))}
			content := openRandomStream(byte(index), maxFileSize)
			c.requireBoundedMemory(t, baseline)
			switch method {
			case http.MethodPut:
				put := request{method: method, path: document.getPath(), stream: content, streamSize: maxFileSize}
				uploader.send(t, put).requireStoredFile(t, document.hash, maxFileSize, "two_site")
			case http.MethodPost:
				post := request{method: method, path: "/v1/files", stream: content}
				uploader.send(t, post).requireStoredFile(t, document.hash, maxFileSize, "two_site")
			default:
				create := newMultipartPost(envelopesPath, newKey(), newRequestPart(newCreateBody(document)), document.newPart())
				offset := bytes.LastIndex(create.body, []byte("\r\n--"))
				create.stream = io.MultiReader(bytes.NewReader(create.body[:offset]), content, bytes.NewReader(create.body[offset:]))
				receipt := uploader.send(t, create).requireReceipt(t, 201, 1, "sent")
				require.Equal(t, "two_site", receipt["durability"])
				record := downloader.getRecord(t, receipt["envelope_id"].(string))
				requireMembers(t, object{"size": maxFileSize}, record["documents"].(array)[0])
			}
			download, err := downloader.openResponse(newGet(document.getPath()))
			require.NoError(t, err)
			defer download.Body.Close()
			require.Equal(t, 200, download.StatusCode)
			require.Equal(t, document.hash, computeStreamHash(t, download.Body))
		})
	}
	t.Run("one byte more", func(t *testing.T) {
		c.requireBoundedMemory(t, baseline)
		for _, declaredSize := range []int64{maxFileSize + 1, 0} {
			post := request{method: http.MethodPost, path: "/v1/files", stream: openRandomStream(0, maxFileSize+1), streamSize: declaredSize}
			c.getEndpoint("a2").send(t, post).requireProblem(t, "too_large")
		}
	})
}
