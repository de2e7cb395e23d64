package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"sync"

	"github.com/klauspost/compress/flate"
)

const (
	// packedPrefix comes before the base64 of a text that is compressed, from cluster version 11. Base64 has no colon.
	packedPrefix = "deflate:"
	// maxUnpacked is far more than any group may have.
	maxUnpacked = 64 << 20
)

// A Text is the YAML or the flow of a rule group. It is immutable, and its zero value is empty. Its bytes may be
// compressed, and may lie on a Shelf. Only Bytes and MarshalJSON read them, so applying a change never waits for a disk.
type Text struct{ body *textBody }

// A textKey is the same for two texts if either may stand in for the other, also across tenants. So the sum is cryptographic.
type textKey struct {
	// sum is that of the plain bytes, and size the number that are stored.
	sum    [sha256.Size / 2]byte
	size   int32
	packed bool
}

type textBody struct {
	textKey

	// mu guards where the bytes are: in stored, or else on the shelf.
	mu      sync.Mutex
	stored  []byte
	shelved shelfPlace
}

// TextOf returns a text that has the given bytes, which must not change afterwards.
func TextOf(plain []byte) Text { return newText(plain, plain, false) }

func newText(plain, stored []byte, packed bool) Text {
	if len(plain) == 0 {
		return Text{}
	}
	sum := sha256.Sum256(plain)
	key := textKey{sum: [sha256.Size / 2]byte(sum[:]), size: int32(len(stored)), packed: packed}
	return Text{&textBody{textKey: key, stored: stored}}
}

// IsZero reports whether the text is empty.
func (t Text) IsZero() bool { return t.body == nil }

// IsCompressed reports whether it is stored so, which only those from cluster version 11 on can be.
func (t Text) IsCompressed() bool { return !t.IsZero() && t.body.packed }

// Equal reports whether two texts have the same bytes, however they are stored.
func (t Text) Equal(other Text) bool {
	if t.IsZero() || other.IsZero() {
		return t == other
	}
	return t.body.sum == other.body.sum
}

// Bytes returns the text, which the caller must not change. That may take some microseconds, and a read from the disk.
func (t Text) Bytes() []byte {
	if t.IsZero() {
		return nil
	}
	t.body.mu.Lock()
	defer t.body.mu.Unlock()
	stored := t.body.load()
	if t.body.packed {
		stored, _ = unpack(stored) // It was unpacked once before it became a Text.
	}
	return stored
}

// load returns the stored bytes. The caller holds mu.
func (b *textBody) load() []byte {
	if b.stored != nil {
		return b.stored
	}
	value := b.shelved.read(b.jsonSize())
	stored, _, _ := decodeStored(string(value[1 : len(value)-1])) // Its checksum is that of what MarshalJSON gave.
	return stored
}

// storedSize is what the text counts as in the room, before the third that base64 adds.
func (t Text) storedSize() int {
	switch {
	case t.IsZero():
		return 0
	case t.body.packed:
		return len(packedPrefix) + int(t.body.size)
	}
	return int(t.body.size)
}

func (k textKey) prefix() string {
	if k.packed {
		return packedPrefix
	}
	return ""
}

func (k textKey) jsonSize() int {
	return len(`""`) + len(k.prefix()) + base64.StdEncoding.EncodedLen(int(k.size))
}

// MarshalJSON gives a string of base64, as for a []byte.
func (t Text) MarshalJSON() ([]byte, error) {
	if t.IsZero() {
		return []byte("null"), nil
	}
	b := t.body
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.stored == nil {
		return b.shelved.read(b.jsonSize()), nil
	}
	value := append(append(make([]byte, 0, b.jsonSize()), '"'), b.prefix()...)
	return append(base64.StdEncoding.AppendEncode(value, b.stored), '"'), nil
}

// UnmarshalJSON reads what MarshalJSON has written.
func (t *Text) UnmarshalJSON(value []byte) error {
	var encoded string
	if len(value) >= 2 && value[0] == '"' && bytes.IndexByte(value, '\\') < 0 {
		encoded = string(value[1 : len(value)-1]) // Scanning it once more would take longer than decoding it.
	} else if err := json.Unmarshal(value, &encoded); err != nil {
		return err
	}
	stored, packed, err := decodeStored(encoded)
	plain := stored
	if err == nil && packed {
		plain, err = unpack(stored)
	}
	if err != nil {
		return fmt.Errorf("the text of a rule group: %w", err)
	}
	*t = newText(plain, stored, packed)
	return nil
}

func decodeStored(encoded string) (stored []byte, packed bool, err error) {
	encoded, packed = strings.CutPrefix(encoded, packedPrefix)
	stored, err = base64.StdEncoding.DecodeString(encoded)
	return stored, packed, err
}

var (
	packers = sync.Pool{New: func() any {
		w, _ := flate.NewWriter(nil, flate.BestCompression) // It fails only for an unknown level.
		return w
	}}
	unpackers = sync.Pool{New: func() any { return flate.NewReader(nil) }}
)

// packed returns the text compressed, unless that saves nothing.
func (t Text) packed() Text {
	plain := t.Bytes()
	w := packers.Get().(*flate.Writer)
	defer packers.Put(w)
	var out bytes.Buffer
	w.Reset(&out)
	_, _ = w.Write(plain) // A buffer takes everything.
	_ = w.Close()
	if len(packedPrefix)+out.Len() >= len(plain) || len(plain) > maxUnpacked {
		return t
	}
	return newText(plain, out.Bytes(), true)
}

func unpack(stored []byte) ([]byte, error) {
	r := unpackers.Get().(io.ReadCloser)
	defer unpackers.Put(r)
	if err := r.(flate.Resetter).Reset(bytes.NewReader(stored), nil); err != nil {
		return nil, err
	}
	const usualRatio = 8
	plain := bytes.NewBuffer(make([]byte, 0, min(usualRatio*len(stored), maxUnpacked)+bytes.MinRead))
	if _, err := plain.ReadFrom(io.LimitReader(r, maxUnpacked+1)); err != nil {
		return nil, err
	}
	if plain.Len() > maxUnpacked {
		return nil, fmt.Errorf("it has over %d bytes", maxUnpacked)
	}
	return plain.Bytes(), nil
}
