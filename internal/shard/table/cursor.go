package table

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/harborlight/tidemark/internal/codec"
)

// A Cursor walks one table's rows. It keeps the last page that it read, so seeks
// in ascending order read no page twice. The zero Cursor is ready for Use.
type Cursor struct {
	table   *Table
	top     int  // the entry of the root that the cursor is under
	middle  page // of a two-level table's directory
	leaf    page
	lastKey []byte // in leaf
	behind  []byte // no row before the cursor has a higher key
	repeats bool   // behind is known to be the key of this row
	valid   bool
	err     error

	referred *referred
}

// Use turns the cursor to a table. If it is there already it stays in its place.
func (c *Cursor) Use(t *Table) {
	if c.table != t || c.err != nil {
		c.table = t
		c.valid = false
		c.err = nil
	}
}

// Valid reports whether the cursor is on a row.
func (c *Cursor) Valid() bool { return c.valid }

// Key and Value are the row's, until the cursor moves.
func (c *Cursor) Key() []byte   { return c.leaf.key }
func (c *Cursor) Value() []byte { return c.leaf.value }

// Tenant is the number that begins the row's key.
func (c *Cursor) Tenant() uint32 { return binary.BigEndian.Uint32(c.leaf.key) }

// Err tells a failure from the end of the table.
func (c *Cursor) Err() error { return c.err }

// Fail stops the cursor at a row that its user cannot make sense of.
func (c *Cursor) Fail(err error) { c.setResult(err) }

func (c *Cursor) setResult(err error) bool {
	if err == nil && len(c.leaf.key) < 4 {
		err = errors.New("a key without a tenant")
	}
	c.valid, c.repeats = err == nil, false
	if !c.valid {
		c.err = c.table.Damaged(err)
	}
	return c.valid
}

// Seek moves to the first row whose key is at or after key, and reports whether there is one.
func (c *Cursor) Seek(key []byte) bool {
	if c.err != nil {
		return false
	}
	ahead := c.valid && bytes.Compare(key, c.behind) > 0
	if ahead && bytes.Compare(key, c.leaf.key) <= 0 {
		return true
	}
	c.behind = append(c.behind[:0], key...)
	if ahead && bytes.Compare(key, c.lastKey) <= 0 {
		return c.setResult(c.leaf.seek(key))
	}
	top := c.table.root.search(key)
	if ahead && top == c.top && c.table.twoLevel {
		return c.setResult(c.seekInMiddle(key))
	}
	c.top = top
	if c.top == len(c.table.root.entries) {
		c.valid = false
		return false
	}
	return c.setResult(c.descend(key))
}

// descend goes from the root's entry to the first row at or after key.
func (c *Cursor) descend(key []byte) error {
	lastKey, at := c.table.root.at(c.top)
	if !c.table.twoLevel {
		return c.enter(lastKey, at, key)
	}
	if err := c.middle.load(c.table, at); err != nil {
		return err
	}
	return c.seekInMiddle(key)
}

// seekInMiddle goes on from the middle page's row to the first row of the table at or after key.
func (c *Cursor) seekInMiddle(key []byte) error {
	if err := c.middle.seek(key); err != nil {
		return err
	}
	return c.enter(c.middle.key, readHandle(codec.NewReader(c.middle.value)), key)
}

func (c *Cursor) enter(lastKey []byte, at pageHandle, key []byte) error {
	c.lastKey = append(c.lastKey[:0], lastKey...)
	if err := c.leaf.load(c.table, at); err != nil {
		return err
	}
	return c.leaf.seek(key)
}

// NextOfKey is Next for a cursor that is on a row with the given key. It reports whether the next row has that too.
func (c *Cursor) NextOfKey(key []byte) bool {
	if shared, suffix, value, end := parseRow(c.leaf.rest); c.valid && end > 0 && shared == len(key) && suffix == value {
		if !c.repeats {
			c.behind, c.repeats = append(c.behind[:0], key...), true
		}
		c.leaf.value, c.leaf.rest = c.leaf.rest[value:end], c.leaf.rest[end:]
		return true
	}
	return c.Next() && bytes.Equal(c.leaf.key, key)
}

// Next moves to the next row, and reports whether there is one.
func (c *Cursor) Next() bool {
	if !c.valid {
		return false
	}
	c.behind = append(c.behind[:0], c.leaf.key...)
	if len(c.leaf.rest) > 0 {
		return c.setResult(c.leaf.next())
	}
	var err error
	if c.table.twoLevel && len(c.middle.rest) > 0 {
		err = c.middle.next()
		if err == nil {
			err = c.enter(c.middle.key, readHandle(codec.NewReader(c.middle.value)), nil)
		}
	} else if c.top+1 < len(c.table.root.entries) {
		c.top++
		err = c.descend(nil)
	} else {
		c.valid = false
		return false
	}
	return c.setResult(err)
}

// Verify reads about limit bytes of pages, from the key from on. It returns the key
// to go on from, or nil at the end of the table.
func (t *Table) Verify(from []byte, limit int64) (next []byte, read int64, err error) {
	var c Cursor
	c.Use(t)
	for ok := c.Seek(from); ok; ok = c.Next() {
		if read >= limit && bytes.Compare(c.Key(), from) > 0 {
			return c.Key(), read, nil
		}
		read += int64(c.leaf.at.size)
		c.leaf.rest = nil
	}
	return nil, read, c.err
}
