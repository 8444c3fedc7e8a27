package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Workload selects the files of the mix.
type Workload string

// The workloads. Options.FileSize is the size, or the mean size, of an original.
const (
	// WorkloadRandom makes every file of new random bytes.
	WorkloadRandom Workload = "random"
	// WorkloadSigned has log-normal originals, and each signature appends to the previous version.
	WorkloadSigned Workload = "signed"
	// WorkloadBulk signs like WorkloadSigned, but all envelopes come from bulk sends of one document.
	WorkloadBulk Workload = "bulk"
)

const (
	// RealFileSize is the mean size of a real document.
	RealFileSize = 400 << 10
	// RealStepInterval exceeds the time for which a node caches the check of a file. RealWarmUp covers one envelope's steps.
	RealStepInterval = 1500 * time.Millisecond
	RealWarmUp       = actionsPerEnvelope * RealStepInterval
	// expiringShare of the envelopes have an expires_at, which is envelopeLifetime away and so after any run.
	expiringShare, envelopeLifetime = 0.5, 30 * 24 * time.Hour
	// With originalSizeSigma, half of the originals are below 0.49 times the mean, and 1% above 7.9 times.
	originalSizeSigma = 1.2
	// maxOriginalSizeRatio ends the tail at 25 MiB for RealFileSize.
	maxOriginalSizeRatio               = 64
	minSignatureSize, maxSignatureSize = 16 << 10, 100 << 10
)

func (w Workload) validate() error {
	if w != WorkloadRandom && w != WorkloadSigned && w != WorkloadBulk {
		return fmt.Errorf("workload is %q, expected %s, %s or %s", w, WorkloadRandom, WorkloadSigned, WorkloadBulk)
	}
	return nil
}

func sampleOriginalSize(meanSize int64) int64 {
	ratio := math.Exp(originalSizeSigma*rand.NormFloat64() - originalSizeSigma*originalSizeSigma/2)
	return max(int64(min(ratio, maxOriginalSizeRatio)*float64(meanSize)), minFileSize)
}

// newOriginal returns the document of a new envelope.
func (r *mixRun) newOriginal() document {
	size := r.options.FileSize
	if r.mix.Workload == WorkloadSigned {
		size = sampleOriginalSize(size)
	}
	return r.files.newDocument("contract.pdf", size)
}

// signDocument returns the file of a signature on previous.
func (r *mixRun) signDocument(previous document) document {
	if r.mix.Workload == WorkloadRandom {
		return r.files.newDocument("signature.png", r.options.FileSize)
	}
	return r.files.extendDocument(previous, minSignatureSize+rand.Int64N(maxSignatureSize-minSignatureSize+1))
}

// sampleExpiryTime returns the zero time for an envelope without expires_at.
func (w Workload) sampleExpiryTime() time.Time {
	if w == WorkloadRandom || !sampleBool(expiringShare) {
		return time.Time{}
	}
	return time.Now().Add(envelopeLifetime).Truncate(time.Second)
}
