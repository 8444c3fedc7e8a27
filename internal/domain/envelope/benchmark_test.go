package envelope

import (
	"testing"

	"serafin.example/store/internal/base/ids"
)

func BenchmarkBuildStep(b *testing.B) {
	e := newBenchmarkEnvelope(b)
	runCase := func(name string, state State, request *Request) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				state.BuildStep(testID, request, ids.SiteA, testTimeMicro, e.sealer)
			}
		})
	}
	runCase("create", State{}, e.steps[0].Request)
	runCase("sign", e.State, newSignAction("p1"))
	e.appendStep(b, newSignAction("p1"))
	runCase("seal", e.State, newSignAction("p2"))
}

func BenchmarkAppendRecordJSON(b *testing.B) {
	e := newBenchmarkEnvelope(b)
	for _, partyID := range []string{"p1", "p2"} {
		e.appendStep(b, newAction(typeView, partyID))
		e.appendStep(b, newSignAction(partyID))
	}
	var buffer []byte
	b.ReportAllocs()
	for b.Loop() {
		buffer = AppendRecordJSON(buffer[:0], testID, ids.SiteA, e.steps)
	}
}
