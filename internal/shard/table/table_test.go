package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

type row struct{ key, value []byte }

// Keys are short and from few letters, so many repeat or begin one another.
func randomKey(rng *rand.Rand) []byte {
	key := AppendTenant(nil, rng.Uint32N(3))
	if rng.IntN(50) == 0 {
		key = append(key, bytes.Repeat([]byte("a"), 200)...)
	}
	for range rng.IntN(7) {
		key = append(key, byte('a'+rng.IntN(4)))
	}
	return key
}

func write(t testing.TB, dir vfs.FS, format Format, n int) (*Table, []row) {
	rng := rand.New(rand.NewPCG(1, 1))
	rows := make([]row, n)
	for i := range rows {
		rows[i] = row{randomKey(rng), fmt.Appendf(nil, "%*d", []int{1, 1, 1, 9, 150}[rng.IntN(5)], i)}
	}
	slices.SortStableFunc(rows, func(a, b row) int { return bytes.Compare(a.key, b.key) })
	w, err := Create(dir, "t", format)
	require.NoError(t, err)
	for _, r := range rows {
		w.Add(r.key, r.value)
		w.Extend(1, 10, 20)
	}
	table, err := w.Finish()
	require.NoError(t, err)
	return table, rows
}

func TestCursorAgreesWithASortedList(t *testing.T) {
	for _, c := range []struct {
		format Format
		deep   bool
	}{{Format{PageBytes: 4096}, false}, {Format{PageBytes: 100}, true}, {Format{400, true}, true}, {Format{8192, true}, false}} {
		table, rows := write(t, vfstest.NewMemory(), c.format, 15_000)
		require.Equal(t, c.deep, table.twoLevel)
		var cursor Cursor
		cursor.Use(table)
		rng := rand.New(rand.NewPCG(2, 2))
		at := 0
		for range 4000 {
			key := randomKey(rng)
			if near := at + rng.IntN(6) - 2; rng.IntN(3) > 0 && near >= 0 && near < len(rows) {
				key = rows[near].key
			}
			at, _ = slices.BinarySearchFunc(rows, key, func(r row, key []byte) int { return bytes.Compare(r.key, key) })
			ok := cursor.Seek(key)
			for steps := rng.IntN(1 << rng.IntN(9)); ; steps, at, ok = steps-1, at+1, cursor.Next() {
				if ok != (at < len(rows)) || (ok && !(bytes.Equal(rows[at].key, cursor.Key()) && bytes.Equal(rows[at].value, cursor.Value()))) {
					t.Fatalf("%+v: row %d is %q (%v) after a seek to %q", c.format, at, cursor.Key(), ok, key)
				}
				if steps == 0 || !ok {
					break
				}
			}
		}
		require.NoError(t, cursor.Err())
	}
}

func TestRowsThatAreKeptAreNotReadAgainNorTakenForAnotherTables(t *testing.T) {
	dirs := []*vfstest.Memory{vfstest.NewMemory(), vfstest.NewMemory()}
	keyOf := func(n int) []byte { return append(AppendTenant(nil, 1), byte(n)) }
	var c Cursor
	c.KeepReferred(1 << 20)
	for which, dir := range dirs {
		w, err := Create(dir, "t", Format{PageBytes: 100})
		require.NoError(t, err)
		for n := range 200 {
			w.Add(keyOf(n), fmt.Append(nil, which, n))
		}
		table, err := w.Finish()
		require.NoError(t, err)
		c.Use(table)
		require.True(t, c.Seek(keyOf(7)))
		for range 2 {
			for n := range 200 {
				value, err := c.Referred(keyOf(n))
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint(which, n), string(value))
			}
			require.NoError(t, dir.Truncate("t", 5))
		}
		require.Equal(t, keyOf(7), c.Key())
	}
}

func verifyInSteps(table *Table) (err error) {
	for key := []byte{}; key != nil && err == nil; {
		key, _, err = table.Verify(key, 200)
	}
	return err
}

func TestEveryDamagedByteIsFound(t *testing.T) {
	dir := vfstest.NewMemory()
	table, _ := write(t, dir, Format{300, true}, 80)
	require.NoError(t, verifyInSteps(table))
	for offset := range table.Size() {
		require.NoError(t, dir.Corrupt("t", offset))
		damaged, err := Open(dir, "t", table.Sum())
		if err == nil {
			err = verifyInSteps(damaged)
		}
		require.ErrorIs(t, err, ErrDamaged, "offset %d", offset)
		require.NoError(t, dir.Corrupt("t", offset))
	}
	_, err := Open(dir, "t", table.Sum()+1)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, dir.Truncate("t", 5))
	require.ErrorIs(t, verifyInSteps(table), ErrDamaged)
	_, err = Open(dir, "missing", 0)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestAFullDiskLeavesNoFile(t *testing.T) {
	dir := vfstest.NewMemory()
	dir.SetFree(10)
	w, err := Create(dir, "t", Format{PageBytes: 100})
	require.NoError(t, err)
	w.Add(AppendTenant(nil, 1), make([]byte, 50))
	_, err = w.Finish()
	require.True(t, vfs.IsFull(err))
	names, _ := dir.List(".")
	require.Empty(t, names)
}

// FuzzTable gets past the checksums by writing them itself: the file is one page and a footer.
func FuzzTable(f *testing.F) {
	for _, format := range []Format{{4096, false}, {4096, true}} {
		dir := vfstest.NewMemory()
		table, rows := write(f, dir, format, 20)
		data, _ := vfs.ReadFile(dir, "t")
		end := table.root.entries[0].size
		f.Add(data[:end-4], data[end:len(data)-trailerBytes], rows[9].key)
	}
	f.Fuzz(func(t *testing.T, page, footer, key []byte) {
		data := binary.LittleEndian.AppendUint32(slices.Clone(page), checksum(page, 0))
		sum := checksum(footer, int64(len(data)))
		data = binary.LittleEndian.AppendUint32(append(data, footer...), uint32(len(footer)))
		dir := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(dir, "t", append(binary.LittleEndian.AppendUint32(data, sum), magic...)))
		table, err := Open(dir, "t", sum)
		if err != nil {
			return
		}
		var c Cursor
		c.Use(table)
		c.Seek(nil)
		for ok := c.Seek(key); ok; ok = c.Next() {
			c.Tenant()
		}
		_, _, _ = table.Verify(key, 1)
	})
}
