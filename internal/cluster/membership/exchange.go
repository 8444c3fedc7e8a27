package membership

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/base/syncutil"
	"serafin.example/store/internal/net/transport"
)

// methodExchange takes the sender's document, and returns the rosters that the receiver has in a newer version.
const methodExchange = transport.MethodMembershipExchange

const (
	exchangeTimeout = 3 * time.Second
	// retryInterval is the period at which processes without a confirmation are called again. Only one of
	// those that are down is, so a lost site costs the same whatever its size.
	retryInterval = time.Second
	// witnessRefreshTicks is the number of retry intervals after which the witness is called again.
	// Unlike a node, it cannot ask for the rosters after a restart.
	witnessRefreshTicks = 10
)

// Serve answers the exchanges of other processes, and makes network refuse decommissioned nodes. Those
// can only read the rosters, from which they learn of their removal.
func (d *Directory) Serve(network *transport.Transport) {
	d.BarInitialPrograms()
	d.Subscribe(func() {
		network.SetRemovedNodes(slices.Concat(d.GetRoster(ids.SiteA).Removed, d.GetRoster(ids.SiteB).Removed))
	})
	network.MarkRecoveryMethod(methodExchange)
	network.Handle(methodExchange, transport.ScopeFormerMembers, func(request *transport.Request) {
		go func() {
			if d.IsRemoved(request.From) {
				request.Reply(encodeDocument(d.newDocument(versions{})))
				return
			}
			known, err := d.installDocument(request.Payload)
			if err != nil {
				request.Fail(err)
				return
			}
			request.Reply(encodeDocument(d.newDocument(known)))
		}()
	})
}

// encodeDocument ignores the error of json.Marshal, which cannot fail for this type.
func encodeDocument(rosters *document) []byte {
	encoded, _ := json.Marshal(rosters)
	return encoded
}

func (d *Directory) installDocument(payload []byte) (versions, error) {
	var received document
	if err := json.Unmarshal(payload, &received); err != nil {
		return versions{}, fmt.Errorf("decode rosters: %w", err)
	}
	if err := received.validate(d.cluster.ID); err != nil {
		return versions{}, err
	}
	d.installRosters(received)
	return received.getVersions(), nil
}

// exchanger sends a node's rosters to the processes that have not confirmed them.
type exchanger struct {
	directory *Directory
	network   *transport.Transport
	calls     sync.WaitGroup

	mutex     sync.Mutex
	confirmed map[ids.NodeID]versions
}

// RunExchanges calls all processes at the start and after each change, and then repeats the calls that
// failed. A node that isUp reports as down is called again, because it may return with an empty disk.
// RunExchanges returns when ctx ends. It makes no further calls in a cluster that has never changed.
func (d *Directory) RunExchanges(ctx context.Context, network *transport.Transport, isUp func(ids.NodeID) bool) {
	e := &exchanger{directory: d, network: network, confirmed: map[ids.NodeID]versions{}}
	defer e.calls.Wait()
	changes := make(chan struct{}, 1)
	d.Subscribe(func() {
		syncutil.Notify(changes)
	})
	var members []ids.NodeID
	for tickCount := 1; ; tickCount++ {
		var retry <-chan time.Time
		if d.newDocument(versions{}).getVersions() != (versions{}) {
			retry = time.After(retryInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-changes:
			// The previous members are included, so that a removed node learns of its removal.
			previous := members
			members = append(d.GetAllNodeIDs(), ids.Witness)
			e.startExchanges(ctx, e.selectUnconfirmed(slices.Compact(slices.Sorted(slices.Values(slices.Concat(previous, members))))))
		case <-retry:
			e.dropConfirmations(func(node ids.NodeID) bool {
				return !isUp(node) || node == ids.Witness && tickCount%witnessRefreshTicks == 0
			})
			e.startExchanges(ctx, chooseRetries(e.selectUnconfirmed(members), isUp))
		}
	}
}

// chooseRetries returns the processes that are up, and one of the others.
func chooseRetries(unconfirmed []ids.NodeID, isUp func(ids.NodeID) bool) []ids.NodeID {
	var chosen, down []ids.NodeID
	for _, node := range unconfirmed {
		if isUp(node) {
			chosen = append(chosen, node)
		} else {
			down = append(down, node)
		}
	}
	if len(down) > 0 {
		chosen = append(chosen, down[rand.IntN(len(down))])
	}
	return chosen
}

func (e *exchanger) dropConfirmations(isObsolete func(ids.NodeID) bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	maps.DeleteFunc(e.confirmed, func(node ids.NodeID, _ versions) bool { return isObsolete(node) })
}

func (e *exchanger) selectUnconfirmed(nodes []ids.NodeID) []ids.NodeID {
	current := e.directory.newDocument(versions{}).getVersions()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(node ids.NodeID) bool {
		confirmed, isFound := e.confirmed[node]
		return node == e.network.GetSelf() || isFound && confirmed == current
	})
}

func (e *exchanger) startExchanges(ctx context.Context, nodes []ids.NodeID) {
	sent := e.directory.newDocument(versions{})
	getPayload := sync.OnceValue(func() []byte { return encodeDocument(sent) })
	for _, node := range nodes {
		e.calls.Go(func() {
			if !e.directory.exchangeRosters(ctx, e.network, node, getPayload()) {
				return
			}
			e.mutex.Lock()
			defer e.mutex.Unlock()
			e.confirmed[node] = sent.getVersions()
		})
	}
}

func (d *Directory) exchangeRosters(ctx context.Context, network *transport.Transport, node ids.NodeID, payload []byte) (hasSucceeded bool) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	reply, err := network.Call(ctx, node, transport.ChannelControl, methodExchange, payload)
	if err == nil {
		_, err = d.installDocument(reply)
	}
	if err != nil {
		slog.Debug("exchange of rosters failed", "node", node, "error", err)
	}
	return err == nil
}

// FetchRosters installs the newer rosters of processes, and returns those that have answered.
func (d *Directory) FetchRosters(ctx context.Context, network *transport.Transport, processes []ids.NodeID) (responders []ids.NodeID) {
	payload := encodeDocument(d.newDocument(versions{}))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, process := range processes {
		calls.Go(func() {
			if d.exchangeRosters(ctx, network, process, payload) {
				mutex.Lock()
				defer mutex.Unlock()
				responders = append(responders, process)
			}
		})
	}
	calls.Wait()
	return responders
}
