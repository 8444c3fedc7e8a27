package custody

import (
	"fmt"

	"serafin.example/store/internal/base/problem"
)

// Unreferenced files may exceed the quota by a share of it, and at least by MinUploadAllowance bytes.
const (
	MinUploadAllowance     = 16 << 20
	uploadAllowanceDivisor = 10
)

// QuotaStatus is what decides on a tenant's creates and uploads. The zero value allows all.
type QuotaStatus struct {
	QuotaBytes, QuotaRevision, FileBytes, RecordBytes int64
	// UnreferencedBytes is the size of the recent uploads that no envelope is known to list. Release 0.3 sends an array, whose second element is for actions.
	UnreferencedBytes [1]int64
}

// DescribeExcess returns why the tenant may create no envelope, or "".
func (s QuotaStatus) DescribeExcess() string {
	if s.QuotaBytes == 0 || s.FileBytes+s.RecordBytes < s.QuotaBytes {
		return ""
	}
	return fmt.Sprintf("the tenant's envelopes list %d bytes of files and have %d bytes of records, and its quota is %d bytes", s.FileBytes, s.RecordBytes, s.QuotaBytes)
}

// CheckUpload returns nil if the tenant may store another file without an open envelope, of any size.
// Records do not count here, because a signer's upload need not name its envelope.
func (s QuotaStatus) CheckUpload() *problem.Error {
	freeBytes, allowance := max(s.QuotaBytes-s.FileBytes, 0), max(s.QuotaBytes/uploadAllowanceDivisor, MinUploadAllowance)
	if s.QuotaBytes == 0 || s.UnreferencedBytes[0]-allowance < freeBytes {
		return nil
	}
	return problem.Errorf(problem.QuotaExceeded, "the tenant has uploaded %d bytes that no envelope lists; its quota leaves %d bytes, and allows %d more for such files",
		s.UnreferencedBytes[0], freeBytes, allowance)
}
