package table

import (
	"bytes"
	"errors"
	"slices"
)

// referred finds the rows to which a cursor's rows refer.
type referred struct {
	cursor Cursor
	// kept has the values of some, all of one table and tenant, by key.
	kept               map[string][]byte
	tenant             uint32
	keptBytes, maxKept int
}

// KeepReferred has the cursor keep up to so many bytes of the rows that Referred finds for a tenant. It is for reading all of a
// table that is far away: each metric refers to the same rows again.
func (c *Cursor) KeepReferred(bytes int) {
	c.referred = &referred{kept: map[string][]byte{}, maxKept: bytes}
}

// Referred returns the value of a row to which the cursor's row refers, and leaves the cursor in its place. The value is valid
// until the next call. It is quickest if the keys rise from call to call.
func (c *Cursor) Referred(key []byte) ([]byte, error) {
	const bytesPerRow = 96
	if c.referred == nil {
		c.referred = new(referred)
	}
	r := c.referred
	if r.keptBytes > 0 && (r.cursor.table != c.table || r.tenant != c.Tenant()) {
		r.kept, r.keptBytes = map[string][]byte{}, 0
	}
	if value, ok := r.kept[string(key)]; ok {
		return value, nil
	}
	r.cursor.Use(c.table)
	if err := r.cursor.seekExisting(key); err != nil {
		return nil, err
	}
	value := r.cursor.Value()
	if size := r.keptBytes + bytesPerRow + len(value); size <= r.maxKept {
		r.kept[string(key)], r.keptBytes, r.tenant = slices.Clone(value), size, c.Tenant()
	}
	return value, nil
}

func (c *Cursor) seekExisting(key []byte) error {
	if c.valid && bytes.Equal(c.Key(), key) {
		return nil
	}
	if isFound := c.Seek(key) && bytes.Equal(c.Key(), key); !isFound && c.err == nil {
		c.Fail(errors.New("a row refers to another that is missing"))
	}
	return c.err
}
