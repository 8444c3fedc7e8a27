package archiver

// This file checks that all nodes of the site can use a store.

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"

	"golang.org/x/sync/errgroup"

	"serafin.example/store/internal/archive/objectstore"
	"serafin.example/store/internal/archive/sitearchive"
	"serafin.example/store/internal/base/problem"
	"serafin.example/store/internal/base/watchdog"
)

// probePrefix starts the keys of the empty objects that exist during an attachment.
const probePrefix = "probe-"

// probeStore makes each running node check the identity of proposed. With writesObjects, each also writes an object, and reads
// one that this node has written, which a read-only store and a copy of store fail. It returns the endpoint of each node.
func (s *Service) probeStore(ctx context.Context, store objectstore.Store, proposed sitearchive.Attachment, writesObjects bool) (endpoints []string, _ error) {
	call := nodeCall{Proposed: &proposed}
	if writesObjects {
		call.ProbeKey = probePrefix + rand.Text()
		defer runProbeRequest(context.WithoutCancel(ctx), func(ctx context.Context) error { return store.Erase(ctx, call.ProbeKey) }) //nolint:errcheck // An Object Lock keeps the empty objects.
		if err := runProbeRequest(ctx, func(ctx context.Context) error { return writeProbe(ctx, store, call.ProbeKey) }); err != nil {
			return nil, s.newAttachError(err)
		}
	}
	watchdog.ReportProgress(ctx)
	replies := s.callNodes(ctx, call)
	for _, node := range s.options.SiteMap.GetMap().GetNodes() {
		if reply, hasReplied := replies[node]; reply.Error != "" {
			return nil, problem.Errorf(problem.InvalidTransition, "every node of the site must reach the same archive, but node %s fails: %s", node, reply.Error)
		} else if !hasReplied && s.options.IsUp(node) {
			return nil, problem.Unavailablef(problem.ReasonTimeout, "node %s has not confirmed that it reaches the archive", node)
		}
		endpoints = append(endpoints, replies[node].Endpoint)
	}
	return endpoints, nil
}

func runProbeRequest(ctx context.Context, request func(context.Context) error) error {
	watchdog.ReportProgress(ctx)
	ctx, cancel := context.WithTimeout(ctx, identityTimeout)
	defer cancel()
	return request(ctx)
}

func writeProbe(ctx context.Context, store objectstore.Store, key string) error {
	if err := store.Put(ctx, key, 0, strings.NewReader("")); err != nil {
		return fmt.Errorf("the archive must be writable: %w", err)
	}
	return nil
}

// serveProbe is one node's part of probeStore.
func (s *Service) serveProbe(ctx context.Context, call nodeCall) error {
	archive, err := s.options.Archives.OpenArchive(*call.Proposed)
	if err != nil {
		return err
	}
	var requests errgroup.Group
	requests.Go(func() error { return runUntilCanceled(ctx, archive, archive.CheckIdentity) })
	if call.ProbeKey != "" {
		requests.Go(func() error {
			return runUntilCanceled(ctx, archive, func(ctx context.Context) error {
				return writeProbe(ctx, archive.Store, call.ProbeKey+"-"+s.options.Transport.GetSelf().String())
			})
		})
		requests.Go(func() error {
			return runUntilCanceled(ctx, archive, func(ctx context.Context) error {
				if _, err := objectstore.ReadAll(ctx, archive.Store, call.ProbeKey, 0); err != nil {
					return fmt.Errorf("it cannot read an object that another node has just written; compare their mounts or credentials files: %w", err)
				}
				return nil
			})
		})
	}
	return requests.Wait()
}
