package quorum

import (
	"encoding/binary"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/rpc"
)

const wireVersion = 1

// AppendPositions appends the encoding that docs/formats/positions.md describes. It is written by hand
// because every query carries a position for each replica that it may read, and this way a reply takes two
// allocations.
func AppendPositions(dst []byte, positions []Position) []byte {
	dst = codec.AppendCount(append(dst, wireVersion), len(positions))
	for _, p := range positions {
		dst = binary.AppendUvarint(dst, uint64(p.Group))
		dst = binary.AppendUvarint(dst, p.Commit)
		dst = binary.AppendVarint(dst, int64(p.Commit-p.Applied))
		dst = binary.AppendUvarint(dst, p.Config)
		dst = appendIDs(dst, p.Voters)
	}
	return dst
}

// DecodePositions reads what AppendPositions wrote, and nothing more.
func DecodePositions(data []byte) ([]Position, error) {
	r := codec.NewReader(data)
	r.Version(wireVersion)
	positions := make([]Position, r.Count(5))
	voters := make([]rpc.NodeID, 0, r.Len()/8)
	for i := range positions {
		p := &positions[i]
		p.Group = uint32(r.Uvarint())
		p.Commit = r.Uvarint()
		p.Applied = p.Commit - uint64(r.Varint())
		p.Config = r.Uvarint()
		first := len(voters)
		voters = readIDs(voters, r)
		p.Voters = voters[first:len(voters):len(voters)]
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return positions, nil
}
