package raw

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
)

// Relabel returns a copy of a batch whose series have other labels.
func Relabel(batch []byte, change func(model.Labels) (model.Labels, error)) (changed []byte, _ error) {
	r := codec.NewReader(batch)
	for r.Len() > 0 && r.Err() == nil {
		ls, err := change(r.Bytes())
		if err != nil {
			return nil, err
		}
		body := r.Take(int(r.Uint32()))
		changed = append(binary.LittleEndian.AppendUint32(codec.AppendBytes(changed, ls), uint32(len(body))), body...)
	}
	return changed, r.Err()
}
