package blob

// A repaired copy of a recent upload keeps the upload's origin and time, so that it proves the file alone, as the lost copy did.
// Any other repaired copy has the time of the repair, which is an upper bound of every upload time.

import (
	"context"
	"slices"
	"time"

	"serafin.example/store/internal/base/clusterversion"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/files/pack"
	"serafin.example/store/internal/net/transport"
)

// getUploadAge answers modeUploadAge for one file.
func (r *LocalReplica) getUploadAge(key ids.FileKey) answer {
	info, err := r.options.Packs.Stat(key)
	if err != nil {
		return r.getAnswer(key, info, err)
	}
	now, isCertain := r.options.ReadAgreedTime()
	if !isCertain || r.describeCopy(info) != recentUpload {
		return answerUnknown
	}
	maxAge, _ := r.options.Packs.GetMaxAge(info.UploadTime, now)
	return answer(max(maxAge, 0).Microseconds())
}

// findUploadTimes takes files of one group, and returns the time of the latest upload, by this node's store, of those that are inside
// the grace period. An upload may have reached only one other node, so it omits a file unless each knows its upload or rules one out.
func (r *Repairer) findUploadTimes(ctx context.Context, keys []ids.FileKey) map[ids.FileKey]time.Time {
	if len(keys) == 0 || !r.options.Transport.GetClusterVersion().IsActive(clusterversion.CorrectedRules) {
		return nil
	}
	nodes := r.options.GetPlacement().Groups[keys[0].GetGroup()].GetMembers()
	if slices.ContainsFunc(nodes, func(node ids.NodeID) bool { return !r.isUp(node) }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	uploadTimes := map[ids.FileKey]time.Time{}
	for _, node := range nodes {
		if node == r.self || len(keys) == 0 {
			continue
		}
		// A late reply then makes the upload older, and never extends its proof.
		callTime := r.options.Packs.GetTime()
		answers, err := r.quorum.callLookup(ctx, node, transport.ChannelRequest, lookup{mode: modeUploadAge, stamp: r.getCopyStamp(pack.OriginUpload), keys: keys})
		if err != nil {
			return nil
		}
		var remainingKeys []ids.FileKey
		for index, age := range answers {
			key, uploadTime := keys[index], callTime.Add(-time.Duration(age)*time.Microsecond)
			if !age.isHeld() && age != answerAbsent {
				delete(uploadTimes, key)
				continue
			}
			if remainingKeys = append(remainingKeys, key); age.isHeld() && uploadTime.After(uploadTimes[key]) {
				uploadTimes[key] = uploadTime
			}
		}
		keys = remainingKeys
	}
	return uploadTimes
}
