package partition

import (
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/harborlight/tidemark/internal/codec"
)

// CompressedVersion is the first byte of a snapshot's state whose rest is an S2 block. That block holds a state that
// begins with FormatVersion.
const CompressedVersion = 128

// maxExpansion bounds the memory that a forged state, as in a backup, can make its reader allocate.
const maxExpansion = 256

// compress returns a snapshot's state in its compressed format, or as it is if that would pass maxExpansion.
func compress(state []byte) []byte {
	block := s2.Encode(nil, state)
	if len(state) > len(block)*maxExpansion {
		return state
	}
	return append([]byte{CompressedVersion}, block...)
}

// decompress undoes compress. It returns a state of any other format as it is.
func decompress(state []byte) ([]byte, error) {
	if len(state) == 0 || state[0] != CompressedVersion {
		return state, nil
	}
	block := state[1:]
	if size, err := s2.DecodedLen(block); err != nil || size == 0 || size > len(block)*maxExpansion {
		return nil, fmt.Errorf("%w: a compressed snapshot has an impossible length", codec.ErrMalformed)
	}
	plain, err := s2.Decode(nil, block)
	if err != nil {
		return nil, fmt.Errorf("%w: a compressed snapshot: %w", codec.ErrMalformed, err)
	}
	return plain, nil
}
