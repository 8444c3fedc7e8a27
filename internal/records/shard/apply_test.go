package shard

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/go-jose/go-jose/v4"
	"github.com/stretchr/testify/require"

	"serafin.example/store/internal/base/ids"
	"serafin.example/store/internal/domain/envelope"
	"serafin.example/store/internal/multiraft"
	"serafin.example/store/internal/records/crosssite"
)

// pebbleMachine is a seeded machine on a database with a node's options.
type pebbleMachine struct {
	Storage
	db      *pebble.DB
	batch   *pebble.Batch
	machine *machine
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}

func newSealKey(keyID string) jose.JSONWebKey {
	seed := sha256.Sum256([]byte(keyID))
	return jose.JSONWebKey{KeyID: keyID, Key: ed25519.NewKeyFromSeed(seed[:])}
}

func newPebbleMachine(t testing.TB, sealer *envelope.Sealer) *pebbleMachine {
	db, err := multiraft.OpenDB(vfs.Default, t.TempDir(), multiraft.DefaultCacheBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	p := &pebbleMachine{db: db}
	p.machine, err = loadMachine(Options{Sealer: sealer, CacheSize: 64 << 20}, p)
	require.NoError(t, err)
	p.applyCommand(&Command{Seed: &Seed{Header: &Header{FormatVersion: formatVersion, Protocol: &crosssite.State{}}}})
	return p
}

func (p *pebbleMachine) Get(key []byte) []byte {
	value, closer, err := p.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	panicOnError(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (p *pebbleMachine) Scan(start, end []byte, visit func(key, value []byte) bool) {
	iterator, err := p.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	panicOnError(err)
	for isValid := iterator.First(); isValid && visit(iterator.Key(), iterator.Value()); {
		isValid = iterator.Next()
	}
	panicOnError(iterator.Close())
}

func (p *pebbleMachine) Set(key, value []byte) { panicOnError(p.batch.Set(key, value, nil)) }

func (p *pebbleMachine) Insert(key, value []byte) { p.Set(key, value) }

func (p *pebbleMachine) Delete(key []byte) { panicOnError(p.batch.Delete(key, nil)) }

func (p *pebbleMachine) DeleteRange(start, end []byte) {
	panicOnError(p.batch.DeleteRange(start, end, nil))
}

func (p *pebbleMachine) applyCommand(command *Command) {
	p.batch = p.db.NewBatch()
	p.machine.applyCommand(p, command)
	panicOnError(errors.Join(p.batch.Commit(pebble.NoSync), p.batch.Close()))
}

// lifecycleLength is the number of steps of newLifecycleAppend.
const lifecycleLength = 5

// newLifecycleAppend returns a step of an envelope that two signers view and sign in turn.
func newLifecycleAppend(envelopeNumber, stepIndex int) *Append {
	tenant, name := ids.NewTenant("demo"), strconv.Itoa(envelopeNumber)
	key, digest := ids.Issuer{}.IssueKey(ids.NewEnvelopeKey(tenant, ids.NewEnvelopeID(ids.SiteA, tenant, name, 0)), 0), sha256.Sum256(fmt.Append(nil, envelopeNumber, stepIndex))
	request := &envelope.Request{
		Type: envelope.StepType_STEP_TYPE_SIGN, PartyId: "p" + strconv.Itoa((stepIndex+1)/2), IdempotencyKey: name, RequestId: digest[:16], Fingerprint: digest[16:],
		Files: []*envelope.File{{Name: "lease.pdf", Sha256: digest[:], Size: 400 << 10}},
	}
	if stepIndex == 0 {
		request.Type, request.PartyId, request.Title = envelope.StepType_STEP_TYPE_CREATE, "", "Lease"
		request.Parties = []*envelope.Party{{Id: "p1", Email: name + "@example.com", Order: 1}, {Id: "p2", Email: name + "@example.org", Order: 2}}
	} else if stepIndex%2 == 1 {
		request.Type, request.Files = envelope.StepType_STEP_TYPE_VIEW, nil
	}
	return &Append{EnvelopeKey: key[:], Request: request}
}

func getProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	panicOnError(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApplyStep measures one step on one replica, with its commit. cpu-ns/op includes the flushes
// and compactions, so use a fixed count such as -benchtime 1000000x.
func BenchmarkApplyStep(b *testing.B) {
	const openEnvelopeCount, stepsPerCommand = 1000, 4
	sealer, err := envelope.NewSealer(newSealKey("benchmark"))
	require.NoError(b, err)
	p := newPebbleMachine(b, sealer)
	commands := make([]*Command, (b.N+stepsPerCommand-1)/stepsPerCommand)
	for index := range b.N {
		if index%stepsPerCommand == 0 {
			commands[index/stepsPerCommand] = &Command{TimeUnixMicro: int64(index + 1)}
		}
		command, round := commands[index/stepsPerCommand], index/openEnvelopeCount
		command.Appends = append(command.Appends, newLifecycleAppend(round/lifecycleLength*openEnvelopeCount+index%openEnvelopeCount, round%lifecycleLength))
	}
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getProcessCPUTime()
	for _, command := range commands {
		p.applyCommand(command)
	}
	b.ReportMetric(float64(getProcessCPUTime()-startCPUTime)/float64(b.N), "cpu-ns/op")
	require.EqualValues(b, b.N, p.machine.header.LogTotals.GetStepCount())
}
