package intake

import "github.com/harborlight/tidemark/internal/intake/decode"

// readPrefix learns the length and the encoding of a body that has them before itself, and not in its headers.
func (r *request) readPrefix() (err error) {
	if r.ReadPrefix == nil {
		return nil
	}
	if r.Length, r.Encoding, err = r.ReadPrefix(); err != nil {
		return err
	}
	r.noteLength()
	return decode.CheckLength(r.Length)
}
