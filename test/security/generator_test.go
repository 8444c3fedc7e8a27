package security_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"serafin.example/store/internal/base/ids"
	_ "serafin.example/store/internal/server/node" // Registers the message types of all handlers.
)

// payloadGenerator produces near misses of the peer protocols: wrong lengths, missing members and extreme numbers.
type payloadGenerator struct {
	random *rand.Rand
	types  []protoreflect.MessageType
}

func newPayloadGenerator(t *testing.T, seed uint64, typePrefix string) *payloadGenerator {
	g := &payloadGenerator{random: rand.New(rand.NewPCG(seed, 0))}
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if strings.HasPrefix(string(messageType.Descriptor().FullName()), "serafin."+typePrefix) {
			g.types = append(g.types, messageType)
		}
		return true
	})
	if len(g.types) == 0 {
		t.Fatalf("no message type has the prefix %q", typePrefix)
	}
	slices.SortFunc(g.types, func(a, b protoreflect.MessageType) int {
		return strings.Compare(string(a.Descriptor().FullName()), string(b.Descriptor().FullName()))
	})
	return g
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// generatePayload returns raw bytes or a message, behind none, one or two small 32-bit numbers.
func (g *payloadGenerator) generatePayload() (payload []byte) {
	for range chooseValue(g.random, 0, 0, 1, 1, 2) {
		payload = binary.BigEndian.AppendUint32(payload, g.random.Uint32N(shardCount))
	}
	if g.random.IntN(4) == 0 {
		return append(payload, g.generateBytes(g.random.IntN(128))...)
	}
	message := chooseValue(g.random, g.types...).New()
	g.fillMessage(message, 5)
	encoded, _ := proto.Marshal(message.Interface()) // All strings are valid UTF-8.
	return append(payload, encoded...)
}

func (g *payloadGenerator) generateBytes(length int) []byte {
	data := make([]byte, length)
	for index := range data {
		data[index] = chooseValue(g.random, 0, 0, 0, 1, 0xff, byte(g.random.Uint32()))
	}
	return data
}

func (g *payloadGenerator) fillMessage(message protoreflect.Message, depth int) {
	fields := message.Descriptor().Fields()
	presentPercent := chooseValue(g.random, 20, 50, 90)
	for index := range fields.Len() {
		switch field := fields.Get(index); {
		case depth == 0 || field.IsMap() || g.random.IntN(100) >= presentPercent:
		case field.IsList():
			for list := message.Mutable(field).List(); list.Len() == 0 || g.random.IntN(3) == 0; {
				list.Append(g.generateValue(field, list.NewElement(), depth))
			}
		default:
			message.Set(field, g.generateValue(field, message.NewField(field), depth))
		}
	}
}

func (g *payloadGenerator) generateValue(field protoreflect.FieldDescriptor, empty protoreflect.Value, depth int) protoreflect.Value {
	number := chooseValue[uint64](g.random, 0, 1, 1, 2, 3, 4, 1<<16|1, 1<<31, 1<<62, math.MaxUint64)
	switch empty.Interface().(type) {
	case protoreflect.Message:
		g.fillMessage(empty.Message(), depth-1)
		return empty
	case protoreflect.EnumNumber:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(g.random.IntN(field.Enum().Values().Len() + 1)))
	case bool:
		return protoreflect.ValueOfBool(true)
	case string:
		return protoreflect.ValueOfString("p1")
	case int32:
		return protoreflect.ValueOfInt32(int32(number))
	case uint32:
		return protoreflect.ValueOfUint32(uint32(number))
	case int64:
		return protoreflect.ValueOfInt64(int64(number))
	case uint64:
		return protoreflect.ValueOfUint64(number)
	case []byte:
		length := chooseValue(g.random, 1, len(ids.Tenant{}), len(ids.Hash{}), ids.EnvelopeKeyLength, ids.EnvelopeKeyLength, ids.FileKeyLength)
		return protoreflect.ValueOfBytes(g.generateBytes(length))
	default:
		return empty
	}
}
