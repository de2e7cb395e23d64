package diskindex

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/seriestable"
	"github.com/harborlight/tidemark/internal/shard/table"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

func TestAnIndexThatWasSpilledHasTheSameRows(t *testing.T) {
	dir := vfstest.NewMemory()
	made, open := 0, 0
	create := func(fill func(*table.Writer) error) (*table.Table, func(), error) {
		made++
		open++
		w, err := table.Create(dir, fmt.Sprint(made), Format())
		require.NoError(t, err)
		require.NoError(t, fill(w))
		written, err := w.Finish()
		return written, func() { open-- }, err
	}
	var all []Series
	for i := range int64(1000) {
		all = append(all, Series{
			Key: seriestable.Key(i), Lifetime: seriestable.Between(i*7919%1000*60_000, 60_000_000+i*60_000),
			Labels: model.FromStrings("__name__", "m", "host", fmt.Sprint(i%37), fmt.Sprint("name", i%100), fmt.Sprint(i)),
		})
	}
	rowsOf := func(fill func(*table.Writer) error) (rows []string) {
		written, remove, err := create(fill)
		require.NoError(t, err)
		defer remove()
		var c table.Cursor
		c.Use(written)
		for ok := c.Seek(nil); ok; ok = c.Next() {
			rows = append(rows, fmt.Sprintf("%q %q", c.Key(), c.Value()))
		}
		require.NoError(t, c.Err())
		return rows
	}
	whole := rowsOf(func(to *table.Writer) error {
		w := NewWriter(to)
		for _, s := range all {
			w.Add(3, s)
		}
		w.Flush()
		return nil
	})
	spilled := rowsOf(func(to *table.Writer) error {
		w := NewSpillingWriter(to, create)
		defer w.Close()
		for i, s := range all {
			require.NoError(t, w.Add(t.Context(), 3, s))
			if i%3 == 0 {
				w.writer.heldBytes = maxHeldBytes
			}
			require.Less(t, open, 3*runsPerMerge)
		}
		return w.Flush(t.Context())
	})
	require.Equal(t, whole, spilled)
	require.Greater(t, made, runsPerMerge*runsPerMerge)
	require.Zero(t, open)
}
