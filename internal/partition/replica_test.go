package partition

import (
	"math"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/codec"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/batch"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/shard"
	"github.com/harborlight/tidemark/internal/tenant"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
	"github.com/harborlight/tidemark/internal/watermark"
)

// solo is a log of one replica, which commits at once.
type solo struct {
	*Replica
	dir     vfs.FS
	entries [][]byte
}

func open(t testing.TB, dir vfs.FS, from multiraft.Snapshot) (*solo, error) {
	set, s := NewSet(Config{Store: shard.New(shard.Config{})}), &solo{dir: dir}
	set.Attach(host{s})
	if _, err := set.Open(3, dir, from); err != nil {
		return nil, err
	}
	s.Replica, _ = set.Get(3)
	t.Cleanup(s.Close)
	return s, nil
}

func empty(t testing.TB) *solo {
	s, err := open(t, vfstest.NewMemory(), multiraft.Snapshot{})
	require.NoError(t, err)
	return s
}

type host struct{ *solo }

func (h host) Status(multiraft.Group) (multiraft.Status, bool) {
	return multiraft.Status{Leading: true}, true
}

func (host) Linger(time.Duration) {}

func (h host) Propose(_ multiraft.Group, entry []byte, done func(any, error)) {
	h.entries = append(h.entries, entry)
	done(h.Apply(uint64(len(h.entries)), entry))
}

func (h host) ProposeInTerm(g multiraft.Group, _ uint64, entry []byte, done func(any, error)) {
	h.Propose(g, entry, done)
}

func (s *solo) write(t testing.TB, batches ...[]byte) (failed []BatchResult) {
	s.ProposeWrite(9, batches, func(result []BatchResult, err error) {
		require.NoError(t, err)
		failed = slices.DeleteFunc(result, func(b BatchResult) bool { return !b.Failed() })
	})
	return failed
}

func (s *solo) tick(now int64) {
	tick := watermark.Tick{Now: now, Heartbeats: []watermark.Heartbeat{{Intake: 9, Epoch: 1, At: now}}}
	s.ProposeWatermark(tick.Encode(), func(any, error) {})
}

func point(shardSize int, name string, labelled bool, at int64) []byte {
	labels := model.FromStrings("__name__", name)
	s := model.Series{ID: model.NewHasher(1, "team").ID(labels), Points: []model.Point{{T: at, V: 1}}}
	if labelled {
		s.Labels = labels
	}
	return batch.Append(nil, "team", shardSize, 0, []model.Series{s})
}

func TestAWriteSaysWhatItLeftOut(t *testing.T) {
	s := empty(t)
	s.tick(1_000_000)
	require.Equal(t, []BatchResult{{Batch: 1, Unknown: []int{0}}}, s.write(t, point(8, "a", true, 1), point(8, "b", false, 1), point(8, "a", false, 2)))
	require.Equal(t, 1, s.Shard().CountSeries(9, 1_000_000)["team"].All)

	s.ProposeForget(2_000_000, func(any, error) {})
	require.Equal(t, []BatchResult{{Unknown: []int{0}}}, s.write(t, point(8, "a", false, 3)))

	s.ProposeWrite(9, [][]byte{[]byte("nonsense")}, func(_ []BatchResult, err error) { require.ErrorIs(t, err, codec.ErrMalformed) })
}

func TestATenantMayKeepAsMuchAsItLeavesFree(t *testing.T) {
	set := empty(t).set
	room := func(own, all int64) int64 {
		return set.Room(1<<20, func(*Replica) (int64, int64) { return own, all })
	}
	require.EqualValues(t, 1<<19, room(1<<19, 1<<19))
	require.EqualValues(t, 1<<18, room(0, 1<<19))
	require.EqualValues(t, leastRoom, room(0, 1<<21))
}

func TestAFenceTurnsBackOnlyWhatItMust(t *testing.T) {
	s := empty(t)
	s.write(t, point(8, "a", true, 500))
	_, err := s.Fence(t.Context(), "team", 8, tenant.Span{ShardSize: 8, From: 100})
	require.ErrorContains(t, err, "not being resharded")
	for i, notBefore := range []int64{100, 900} {
		fence, err := s.Fence(t.Context(), "team", 8, tenant.Span{ShardSize: 16 << i, From: notBefore})
		require.NoError(t, err)
		require.Equal(t, tenant.Span{From: 501, ShardSize: 16}, fence, "after the newest point, and the same when asked for another")
	}
	raced, err := s.Apply(9, s.entries[2]) // The first is the epoch.
	require.NoError(t, err)
	require.Equal(t, tenant.Span{From: 501, ShardSize: 16}, raced, "or when two proposals race")
	require.Equal(t, []BatchResult{{Batch: 1, Stale: true}}, s.write(t, point(8, "a", false, 500), point(8, "a", false, 700), point(16, "a", false, 600)))
	require.EqualValues(t, 600, s.Shard().Newest("team"))
	require.False(t, s.Stale("another", 8, 700))
}

// oneDescription is a metadatapb.Entry which says that team's metric a is a gauge.
const oneDescription = "\x0a\x04team\x12\x05\x08\x02\x12\x01a"

func busy(t testing.TB) (*solo, multiraft.Snapshot) {
	s := empty(t)
	s.tick(1_000_000)
	s.write(t, point(8, "a", true, 500))
	_, err := s.Fence(t.Context(), "team", 8, tenant.Span{ShardSize: 16, From: 700})
	require.NoError(t, err)
	require.NoError(t, s.ProposeMetadata(t.Context(), []byte(oneDescription)))
	write := s.Capture()
	require.NoError(t, s.ProposeMetadata(t.Context(), []byte(strings.Replace(oneDescription, "\x08\x02", "\x08\x01", 1))))
	s.tick(1_001_000)
	s.write(t, point(8, "b", true, 600))
	s.ProposeForget(5, func(any, error) {})
	snapshot, err := write()
	require.NoError(t, err)
	return s, snapshot
}

func TestASnapshotHoldsEverythingAsOfItsCapture(t *testing.T) {
	s, snapshot := busy(t)
	restored, err := open(t, s.dir, snapshot)
	require.NoError(t, err)
	require.EqualValues(t, 1_000_000, restored.Watermark().Clock())
	require.Contains(t, string(restored.Metadata().Snapshot()), oneDescription)
	require.Equal(t, []BatchResult{{Batch: 1, Unknown: []int{0}}, {Batch: 2, Stale: true}},
		restored.write(t, point(8, "a", false, 1), point(8, "b", false, 1), point(8, "a", false, 700)))
}

func TestTheMarkThatIsInTheBucketOutlastsFailedSavesAndARestart(t *testing.T) {
	s := empty(t)
	const inBucket, last = 1, 100
	require.NoError(t, s.ProposeSave(t.Context(), inBucket, 0))
	for mark := uint64(2); mark <= last; mark++ {
		require.NoError(t, s.ProposeSave(t.Context(), mark, inBucket))
	}
	const ofAnotherLog = 500
	require.NoError(t, s.ProposeSave(t.Context(), last+1, ofAnotherLog))
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	restored, err := open(t, s.dir, snapshot)
	require.NoError(t, err)
	require.True(t, restored.HasSave(inBucket))
	require.True(t, restored.HasSave(last))
	require.False(t, restored.HasSave(ofAnotherLog))
	require.Len(t, restored.saves.snapshot(), keptSaves)
}

func TestASnapshotIsWrittenCompressedAndReadInEitherFormat(t *testing.T) {
	s, _ := busy(t)
	snapshot, err := s.Capture()()
	require.NoError(t, err)
	require.EqualValues(t, CompressedVersion, snapshot.State[0])
	plain, err := decompress(snapshot.State)
	require.NoError(t, err)

	for _, state := range [][]byte{snapshot.State, plain} {
		snapshot.State = state
		restored, err := open(t, s.dir, snapshot)
		require.NoError(t, err)
		require.EqualValues(t, 1_001_000, restored.Watermark().Clock())
	}
}

func TestACompressedSnapshotCannotExpandWithoutBound(t *testing.T) {
	zeros := make([]byte, 1<<20)
	_, err := decompress(append([]byte{CompressedVersion}, s2.Encode(nil, zeros)...))
	require.ErrorIs(t, err, codec.ErrMalformed)

	read, err := decompress(compress(zeros))
	require.NoError(t, err, "so such a state is written plain")
	require.Len(t, read, len(zeros))
}

func TestAnEntryThatCannotBeDecodedIsNeitherProposedNorSkipped(t *testing.T) {
	for name, c := range map[string]struct {
		entry []byte
		want  error
	}{
		"another version":            {[]byte{99, kindForget, 0}, codec.ErrVersion},
		"another kind":               {newEntry(99, 0), codec.ErrVersion},
		"a batch of another version": {append(newEntry(kindWrite, 0), 0, 0, 0, 0, 1, 99), codec.ErrVersion},
		"a tick with a new field":    {append(newEntry(kindWatermark, 0), 15<<3, 1), codec.ErrVersion},
		"rules with a new field":     {append(newEntry(kindRules, 0), 15<<3, 1), codec.ErrVersion},
		"metadata with a new field":  {append(newEntry(kindMetadata, 0), 15<<3, 1), codec.ErrVersion},
		"a short fence":              {append(newEntry(kindFence, 0), 1<<3|2, 4), codec.ErrMalformed},
		"a fence with a new field":   {append(newEntry(kindFence, 0), 15<<3, 1), codec.ErrVersion},
		"a long forget":              {append(newEntry(kindForget, 0), 0, 0), codec.ErrMalformed},
	} {
		s := empty(t)
		_, err := s.Apply(1, c.entry)
		assert.ErrorIs(t, err, c.want, name)
		_, err = s.proposeAndWait(t.Context(), c.entry)
		assert.ErrorIs(t, err, c.want, name)
		assert.Empty(t, s.entries, name)
	}
}

func FuzzApply(f *testing.F) {
	s, _ := busy(f)
	for _, entry := range s.entries {
		f.Add(entry)
	}
	f.Add(append(newEntry(kindRules, 0), rulestate.Entry(rulestate.Define{Group: 1, Revision: 1, Next: 1})...))
	f.Add(append(newEntry(kindWatermark, 0), watermark.Release("team", 1)...))
	f.Fuzz(func(t *testing.T, entry []byte) {
		_, err := empty(t).Apply(1, entry)
		refused := CheckEntry(entry)
		if refused != nil || entry[1] != kindWrite {
			require.Equal(t, refused != nil, err != nil, "the check before a proposal says %v, and Apply %v", refused, err)
		}
	})
}

func FuzzRestore(f *testing.F) {
	s, snapshot := busy(f)
	f.Add(snapshot.State)
	f.Add(compress(snapshot.State))
	f.Fuzz(func(t *testing.T, state []byte) { _, _ = open(t, s.dir, multiraft.Snapshot{State: state}) })
}

// deletion.Service.ask sends one deletion again when a connection fails, and the first copy can arrive last. A tenant
// with few targets has no points in most of its partitions, and nor has any in those that a resharding has just added.
func TestALateCopyOfADeletionTakesNoLaterWrite(t *testing.T) {
	const now = 1_800_000_000_000
	for name, hadPoints := range map[string]bool{"the tenant had points here": true, "it had none": false} {
		t.Run(name, func(t *testing.T) {
			s := empty(t)
			s.tick(now)
			if hadPoints {
				require.Empty(t, s.write(t, point(8, "other", true, now)))
			}
			d := shard.Deletion{
				ID: 7, Tenant: "team", MinT: math.MinInt64, MaxT: math.MaxInt64,
				Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "load")}},
			}
			require.NoError(t, s.DeleteSeries(t.Context(), d))
			require.Empty(t, s.write(t, point(8, "load", true, now)))

			require.NoError(t, s.DeleteSeries(t.Context(), d))
			require.Empty(t, s.write(t, point(8, "load", false, now+1)), "the series that was written after the deletion is gone")
		})
	}
}

// A leader looks for deletions and proposes a write in one step of the Order.
func TestATenantsDeletionFollowsAWriteThatHasBeenChecked(t *testing.T) {
	s := empty(t)
	deleted := make(chan error, 1)
	s.Deletions().TryFollow(t.Context(), func() {
		go func() { deleted <- s.DeleteTenant(t.Context(), "team", 5) }()
		for s.DeletedAt("team") == 0 {
			runtime.Gosched()
		}
		assert.Never(t, func() bool { return len(deleted) > 0 }, 50*time.Millisecond, time.Millisecond, "the deletion went first")
	})
	require.NoError(t, <-deleted)
}
