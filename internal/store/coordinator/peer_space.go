package coordinator

// A step whose file the peer site cannot store would block its shard's log at the gate. While that site may refuse
// files, each file therefore crosses before its step. See journal/full-site.md.

import (
	"context"
	"errors"
	"time"

	"serafin.example/store/internal/base/clock"
	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/timing"
	"serafin.example/store/internal/files/blob"
)

const peerSpaceRetryDelay = 100 * time.Millisecond

func (v *siteView) getPeerSpace() peerSpace {
	full := v.options.GetFullNodes(v.site.GetPeer())
	if len(full.Nodes) == 0 || v.options.Liveness.IsPeerSiteGone() {
		return peerSpace{}
	}
	return judgePeerSpace(v.options.GetPeerNodes(), full.Nodes, v.options.Liveness.IsUp, time.Since(full.ChangeTime))
}

// checkPeerSpace refuses a new file before it takes space at this site.
func (v *siteView) checkPeerSpace() error {
	if space := v.getPeerSpace(); space.refusesAllFiles && space.isRefusalFinal(0) {
		return v.newPeerFullError(space)
	}
	return nil
}

func (v *siteView) newPeerFullError(space peerSpace) error {
	if !space.mayRefuseFiles {
		return problem.Unavailablef(problem.ReasonDiskFull, "site %s cannot store the file, because too few of its disks have enough free space", v.site.GetPeer())
	}
	return problem.Unavailablef(problem.ReasonDiskFull, "site %s cannot store the file, because the disks of %v are full", v.site.GetPeer(), space.fullNodes)
}

// repeatRefusedTransfer repeats transfer while it fails with blob.ErrPeerFull and the peer site may be about to fence itself.
func (v *siteView) repeatRefusedTransfer(ctx context.Context, transfer func(context.Context) error) error {
	err := transfer(ctx)
	for refusalTime := time.Now(); errors.Is(err, blob.ErrPeerFull); err = transfer(ctx) {
		if space := v.getPeerSpace(); space.isRefusalFinal(time.Since(refusalTime)) && !v.options.Liveness.IsPeerSiteGone() {
			return v.newPeerFullError(space)
		}
		if err := clock.Sleep(ctx, peerSpaceRetryDelay); err != nil {
			return err
		}
	}
	return err
}

// guardedUpload is a blob.Upload that takes the space of the peer site into account.
type guardedUpload struct {
	*blob.Upload
	view *siteView
}

func (u guardedUpload) MayBeRefused() bool { return u.view.getPeerSpace().mayRefuseFiles }

func (u guardedUpload) WaitForPeer(ctx context.Context) error {
	return u.view.repeatRefusedTransfer(ctx, u.Upload.WaitForPeer)
}

// pushRefusableFiles takes the files that a request names by hash. A refused upload may have left one only at this site.
func (v *siteView) pushRefusableFiles(ctx context.Context, keys []ids.FileKey, sizes []int64) error {
	if !v.getPeerSpace().mayRefuseFiles {
		return nil
	}
	defer timing.StartSpan(ctx).EndSpan(timing.StagePeerCopies, 0)
	files := make([]ids.FileInfo, len(keys))
	for index, key := range keys {
		files[index] = ids.FileInfo{Key: key, Size: sizes[index]}
	}
	err := v.repeatRefusedTransfer(ctx, func(ctx context.Context) error { return v.options.Files.Peer.Push(ctx, files) })
	if errors.Is(err, blob.ErrPeerGone) {
		return nil
	}
	return err
}
