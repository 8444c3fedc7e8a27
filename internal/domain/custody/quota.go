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

// UploadClass selects one of two separate allowances, so that the files of refused creates cannot block signers.
type UploadClass uint8

// The values of UploadClass.
const (
	UploadWithoutEnvelope UploadClass = iota
	UploadForEnvelope
	UploadClassCount
)

// QuotaStatus is what decides on a tenant's creates and uploads. The zero value allows all.
type QuotaStatus struct {
	QuotaBytes, QuotaRevision, FileBytes int64
	// UnreferencedBytes is the size of the recent uploads that no envelope is known to list.
	UnreferencedBytes [UploadClassCount]int64
}

// DescribeExcess returns why the tenant may create no envelope, or "".
func (s QuotaStatus) DescribeExcess() string {
	if s.QuotaBytes == 0 || s.FileBytes < s.QuotaBytes {
		return ""
	}
	return fmt.Sprintf("the tenant's envelopes list %d bytes of files, and its quota is %d bytes", s.FileBytes, s.QuotaBytes)
}

// CheckUpload returns nil if the tenant may store another file, of any size.
func (s QuotaStatus) CheckUpload(class UploadClass) *problem.Error {
	freeBytes, allowance := max(s.QuotaBytes-s.FileBytes, 0), max(s.QuotaBytes/uploadAllowanceDivisor, MinUploadAllowance)
	if s.QuotaBytes == 0 || s.UnreferencedBytes[class]-allowance < freeBytes {
		return nil
	}
	return problem.Errorf(problem.QuotaExceeded, "the tenant has uploaded %d bytes that no envelope lists; its quota leaves %d bytes, and allows %d more for such files",
		s.UnreferencedBytes[class], freeBytes, allowance)
}

// RefusesUploads reports whether CheckUpload fails for any class.
func (s QuotaStatus) RefusesUploads() bool {
	return s.CheckUpload(UploadWithoutEnvelope) != nil || s.CheckUpload(UploadForEnvelope) != nil
}
