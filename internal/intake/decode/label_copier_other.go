//go:build !amd64

package decode

func (c *labelCursor) copyShort(out, origin, in []byte) { c.copyShortPortably(out, origin, in) }
