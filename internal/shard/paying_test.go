package shard

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/budget"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/shard/diskindex"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// Series that have left memory are found one by one, so nobody can pay for them beforehand.
func TestASelectionPaysForWhatItHoldsAndStopsWhenItIsRefused(t *testing.T) {
	const series = 20_000
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	for round := range int64(2) {
		for i := range series / 2 {
			sh.Append("a", Origin{At: start + round*hour}, []model.Series{point("a", start+round*hour, 1, "id", fmt.Sprint(round, "-", i))})
		}
		sh.Forget(start + 1000)
		_, _, err := sh.Capture()()
		require.NoError(t, err)
	}
	require.Equal(t, series/2, sh.SeriesInMemory())

	selectWithin := func(limit int64) (set *Set, asked int64, err error) {
		set, err = store.Select(t.Context(), everything("a"), budget.PayerFunc(func(n int64) error {
			if asked += n; asked > limit {
				return errNoRoom
			}
			return nil
		}))
		return set, asked, err
	}
	set, paid, err := selectWithin(1 << 30)
	require.NoError(t, err)
	defer set.Close()
	require.Equal(t, series, set.Len())
	require.GreaterOrEqual(t, paid, int64(len(set.f.incarnations)*int(unsafe.Sizeof(incarnation{}))+len(set.f.labels)))

	_, asked, err := selectWithin(paid * 3 / 4)
	require.ErrorIs(t, err, errNoRoom)
	require.Less(t, asked, paid*3/4+1000)
}

// U200
func TestASearchOfTheDiskPassesOverTheSeriesThatAreNotWanted(t *testing.T) {
	store := New(Config{})
	sh := openShard(t, store, 0, vfstest.NewMemory(), nil)
	var all []model.Series
	for i := range 100 {
		all = append(all, point("a", start, 1, "id", fmt.Sprint(i)))
	}
	sh.Append("a", Origin{At: start}, all)
	sh.Forget(start + 1000)
	_, _, err := sh.Capture()()
	require.NoError(t, err)

	sel := everything("a")
	sel.wantsEvicted = func(id model.SeriesID) bool { return id == all[7].ID }
	f, err := store.newFinder(sel, bounded)
	require.NoError(t, err)
	defer store.release(f)
	var read []model.SeriesID
	require.NoError(t, f.searchDisk(t.Context(), 0, func(s diskindex.Series) error {
		read = append(read, s.ID)
		return nil
	}))
	require.Equal(t, []model.SeriesID{all[7].ID}, read)
}
