package forward

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/release"
)

func FuzzMessage(f *testing.F) {
	f.Add(appendMessage(nil, release.V12, 99, Live, 0, []*Item{{Partition: 1, Batch: []byte("one"), Moved: true}, {Partition: 3}}))
	f.Add(appendMessage(nil, release.V12, 99, Backfill, flushLinger, []*Item{{Partition: 511, Batch: []byte("one")}, {Partition: 3}}))
	f.Add(appendMessage(nil, release.V12, 99, Live, 0, []*Item{{Partition: 1, Batch: []byte("one"), age: flushInterval}, {Partition: 3}}))
	f.Add(appendMessage(nil, release.V12, 99, Live, 0, []*Item{{Partition: 1, Batch: []byte("one"), Variants: []byte{0}}, {Partition: 3}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second message
		if first.decode(body) != nil {
			return
		}
		var items []*Item
		for i, p := range first.partitions {
			items = append(items, &Item{Partition: p, Batch: first.batches[i], age: first.ages[i], Variants: first.variantsOf(i), Moved: first.isMoved(i)})
		}
		require.NoError(t, second.decode(appendMessage(nil, release.V12, first.id, first.class, first.linger, items)))
		for i := range items {
			require.Equal(t, first.variantsOf(i), second.variantsOf(i))
			require.Equal(t, first.isMoved(i), second.isMoved(i))
		}
		first.variants, second.variants, first.moved, second.moved = nil, nil, nil, nil
		require.Equal(t, first, second)
	})
}

func FuzzAnswer(f *testing.F) {
	response := appendAck(newResponse(7, 0), 300, Ack{Outcome: NoMemory, Series: []int{0, 1, 900}, Detail: "full"})
	f.Add(appendAck(appendAck(response, 1, Ack{Outcome: notLeader, leader: 1 << 63}), 0, Ack{}))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, acks := openResponse(body)
		for acks.Len() > 0 {
			position, ack := readAck(acks)
			if acks.Err() != nil {
				return
			}
			_, again := openResponse(appendAck(newResponse(0, 0), position, ack))
			samePosition, same := readAck(again)
			require.NoError(t, again.Finish())
			require.Equal(t, []any{position, ack}, []any{samePosition, same})
		}
	})
}
