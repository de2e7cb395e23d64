package decode

import (
	"golang.org/x/sys/cpu"

	"github.com/harborlight/tidemark/internal/model"
)

//lint:ignore U1000 The assembly uses it.
const prefixHashShift = 64 - model.PrefixHashBits

func (c *labelCursor) copyShort(out, origin, in []byte) {
	if !cpu.X86.HasAVX2 || !cpu.X86.HasBMI2 {
		c.copyShortPortably(out, origin, in)
		return
	}
	copyShortAVX2(c, &out[0], &origin[0], &in[0], &model.OriginPrefixes, model.PrefixHashFactor)
}

//go:noescape
func copyShortAVX2(c *labelCursor, out, origin, in *byte, origins *model.PrefixSet, hashFactor uint64)
