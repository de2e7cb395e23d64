package heartbeat

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/watermark"
)

// fuzzCodec checks that the sample survives a round trip, and so does whatever else decodes.
func fuzzCodec[T any](f *testing.F, sample T, encode func(T) []byte, decode func([]byte) (T, error)) {
	got, err := decode(encode(sample))
	require.NoError(f, err)
	require.Equal(f, sample, got)
	f.Add(encode(sample))
	f.Fuzz(func(t *testing.T, body []byte) {
		if v, err := decode(body); err == nil {
			again, err := decode(encode(v))
			require.NoError(t, err)
			require.Equal(t, v, again)
		}
	})
}

func FuzzMessage(f *testing.F) {
	terms := watermark.Terms{Tenant: "acme", Lateness: 15_000, Horizon: 90_000}
	fuzzCodec(f, &message{
		Heartbeat: watermark.Heartbeat{Intake: 7, Epoch: 1000, At: 50_000, Name: "http://node", Goodbye: true, Holds: []watermark.Hold{
			{Terms: terms, Kind: watermark.Refused, Seen: 49_500, Until: 140_000, Sender: "10.0.0.7", Reason: "overload", Detail: "memory"},
			{Terms: terms, Kind: watermark.Backlog, From: 20_000, To: 30_000, Seen: 49_900, Until: 59_900, Sender: "10.0.0.7"},
		}},
		complete: partitionSet{0xff, 1}, mostStopped: true,
		targets: [][]model.Partition{nil, {3, 8}},
	}, (*message).encode, decodeMessage)
}

func FuzzAck(f *testing.F) {
	fuzzCodec(f, &ack{skew: -6000, released: 40_000, led: []partitionAck{{3, 49_000, true}, {500, 0, false}}, turnout: turnout{5, 1, []string{"acme"}}},
		func(r *ack) []byte { return r.encode(50_000) },
		func(body []byte) (*ack, error) { return decodeAck(body, 50_000) })
}

func FuzzQuestions(f *testing.F) {
	fuzzCodec(f, []question{{
		Terms: watermark.Terms{Tenant: "acme", Lateness: 1, Horizon: 2}, Partitions: []model.Partition{1, 400}, Source: "eu",
	}}, encodeQuestions, decodeQuestions)
}

func FuzzReadings(f *testing.F) {
	fuzzCodec(f, []reading{{Outlook: watermark.Outlook{Tenant: 20_000, Unseen: 30_000, Limit: 35_000, Troubles: []watermark.Trouble{{Span: watermark.Span{From: 20_001, To: 21_000}}}}, Tick: 50_000}, {}}, encodeReadings, decodeReadings)
}

// A loop is a network on which every node has the same handlers.
type loop map[rpc.Method]rpc.Handler

func (loop) Self() rpc.NodeID                     { return 1 }
func (l loop) Handle(m rpc.Method, h rpc.Handler) { l[m] = h }

func (l loop) Call(ctx context.Context, _ rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	return l[m](ctx, 1, body)
}

func FuzzReceive(f *testing.F) {
	f.Add((&message{Heartbeat: watermark.Heartbeat{Intake: 7, Epoch: 1, At: 2}}).encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		r := NewProposer(ProposerConfig{Network: loop{}, Clock: clock.System()})
		close(r.next.done)
		if answer, err := r.receive(t.Context(), 7, body); err == nil {
			_, err = decodeAck(answer, 0)
			require.NoError(t, err)
		}
	})
}
