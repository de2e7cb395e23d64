package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzMessage(f *testing.F) {
	f.Add(appendMessage(nil, 99, Backfill, beatSpread, []*Item{{Partition: 511, Batch: []byte("one")}, {Partition: 3}}))
	f.Fuzz(func(t *testing.T, body []byte) {
		var first, second message
		if first.decode(body) != nil {
			return
		}
		var items []*Item
		for i, p := range first.partitions {
			items = append(items, &Item{Partition: p, Batch: first.parcels[i]})
		}
		require.NoError(t, second.decode(appendMessage(nil, first.id, first.class, first.company, items)))
		require.Equal(t, first, second)
	})
}

func FuzzAnswer(f *testing.F) {
	answer := appendReceipt(newAnswer(7, 0), 300, Ack{Outcome: NoRoom, Series: []int{0, 1, 900}, Detail: "full"})
	f.Add(appendReceipt(appendReceipt(answer, 1, Ack{Outcome: elsewhere, leader: 1 << 63}), 0, Ack{}))
	f.Fuzz(func(t *testing.T, body []byte) {
		_, receipts := openAnswer(body)
		for receipts.Len() > 0 {
			position, receipt := readReceipt(receipts)
			if receipts.Err() != nil {
				return
			}
			_, again := openAnswer(appendReceipt(newAnswer(0, 0), position, receipt))
			samePosition, same := readReceipt(again)
			require.NoError(t, again.Finish())
			require.Equal(t, []any{position, receipt}, []any{samePosition, same})
		}
	})
}
