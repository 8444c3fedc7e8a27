package shardhost

import (
	"context"
	"slices"

	"serafin.example/store/internal/base/ids"
)

func (r *hostedReplica) VerifyFiles(files []ids.FileInfo, checkID ids.Check, done func(error)) {
	r.host.options.Files.Resolver.StartCheck(files, checkID, func(finishCheck func(context.Context) error) {
		if finishCheck == nil {
			r.runTask(func() { done(nil) })
			return
		}
		r.runInBackground(func(ctx context.Context) func() {
			err := finishCheck(ctx)
			return func() { done(err) }
		})
	})
}

// OwesFiles reports whether a replica on this node has an owed file.
func (h *Host) OwesFiles() bool {
	return slices.ContainsFunc(h.listReplicas(), func(hosted *hostedReplica) bool { return hosted.owesFiles.Load() })
}

func (r *hostedReplica) HasDoubtfulFiles() bool { return r.host.options.Files.SuspectFiles.HasAny() }

func (r *hostedReplica) IsFileDoubtful(file ids.FileInfo) bool {
	return r.host.options.Files.SuspectFiles.IsDoubtful(file)
}

func (r *hostedReplica) PrefetchPins(files []ids.FileInfo) {
	r.host.options.Files.Resolver.PrefetchPins(files, ids.AnonymousCheck)
}

func (r *hostedReplica) PinFiles(files []ids.FileInfo, done func(error)) {
	r.host.options.Files.Resolver.PinFiles(files, func(err error) { r.runTask(func() { done(err) }) })
}

func (r *hostedReplica) FindConfirmedUploads(files []ids.FileInfo, onFound func()) {
	r.host.Uploads.findUploads(files, func() { r.runTask(onFound) })
}
