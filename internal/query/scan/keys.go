package scan

import (
	"cmp"
	"context"
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/query/kernel"
)

// listKeys runs a task of the kind Keys.
func (x *execution) listKeys(ctx context.Context, t *Task) (pieces, error) {
	const hashBytes, seriesPerCheck = 8, 32
	set, err := x.selectSeries(ctx, t)
	if err != nil {
		return nil, err
	}
	defer set.Close()
	if err := cmp.Or(x.ReserveResult(hashBytes*set.Len()), ctx.Err()); err != nil {
		return nil, err
	}
	hashes := make([]byte, 0, hashBytes*set.Len())
	on := kernel.Grouping{Labels: t.KeysOn}
	var l, key model.Labels
	for i := range set.Len() {
		l = set.NeededLabels(i, l)
		key = on.Append(key[:0], l)
		hashes = binary.LittleEndian.AppendUint64(hashes, xxh3.Hash(key))
		if i%seriesPerCheck == 0 {
			if err := ctx.Err(); err != nil {
				return nil, err
			}
		}
	}
	return pieces{hashes}, nil
}
