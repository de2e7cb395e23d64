package exemplars

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/partition/exemplars/exemplarspb"
	"github.com/harborlight/tidemark/internal/partition/remote"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

// A slowLog is a partition's only replica, and the network and catalog that lead to it.
type slowLog struct {
	remote.Catalog
	handlers map[rpc.Method]rpc.Handler
	store    Store
	commit   time.Duration
	// deposed says that it takes itself for the leader, but reaches no majority.
	deposed bool
}

var team = &tenant.Tenant{
	ID: "team", Layout: tenant.NewLayout("team", 1, 1, tenant.FirstSpan(1)), Settings: tenant.Defaults(),
}

func (*slowLog) Tenant(string) (*tenant.Tenant, bool)  { return team, true }
func (*slowLog) Replicas(model.Partition) []rpc.NodeID { return []rpc.NodeID{1} }
func (*slowLog) Self() rpc.NodeID                      { return 1 }
func (*slowLog) Status() multiraft.Status              { return multiraft.Status{Leading: true} }
func (l *slowLog) Handle(m rpc.Method, h rpc.Handler)  { l.handlers[m] = h }
func (l *slowLog) Exemplars() *Store                   { return &l.store }

func (l *slowLog) Call(ctx context.Context, _ rpc.NodeID, _ rpc.Class, m rpc.Method, body []byte) ([]byte, error) {
	return l.handlers[m](ctx, 1, body)
}

func (l *slowLog) catchUp(context.Context, model.Partition) error {
	if l.deposed {
		return &multiraft.NotLeader{}
	}
	return nil
}

// AddExemplars loses an entry whose caller gives up, which is the worse case for a retry.
func (l *slowLog) AddExemplars(ctx context.Context, entry *exemplarspb.Entry, _ time.Duration) error {
	if l.deposed || !clock.Sleep(ctx, l.commit) {
		return multiraft.ErrUnknownOutcome
	}
	return l.store.Apply(marshal(entry))
}

// tries returns how often a sender must send some exemplars, or 0 if ten times are not enough.
func (l *slowLog) tries(t *testing.T, all []model.Exemplar) int {
	l.handlers = map[rpc.Method]rpc.Handler{}
	s := NewService(Config{
		Client: remote.Client{
			Catalog: l, Network: l, DeletedAt: func(model.Partition, string) (uint64, bool) { return 0, true },
		},
		Local:     remote.Local[Replica]{Get: func(model.Partition) (Replica, bool) { return l, true }, CatchUp: l.catchUp},
		Room:      func(string) int64 { return math.MaxInt64 },
		Inherited: func(model.Partition, multiraft.Status) bool { return true },
	})
	defer synctest.Wait()
	for try := 1; try <= 10; try++ {
		ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
		_, err := s.Store(ctx, team, all)
		cancel()
		if err == nil {
			return try
		}
	}
	return 0
}

// exemplarsFor returns as many as fill so many entries.
func exemplarsFor(entries int) (all []model.Exemplar) {
	series := model.FromStrings("__name__", "up", "path", strings.Repeat("x", 16<<10))
	perEntry := fullEntryBytes/sizeOf(model.Exemplar{Series: series}) + 1
	for i := range entries * perEntry {
		all = append(all, model.Exemplar{Series: series, T: int64(i)})
	}
	return all
}

// There is time for one commit of 5 s in a request, and not for two in a row.
func TestManyExemplarsAreStoredWhereCommitsAreSlow(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for entries := 1; entries <= 4; entries++ {
			fast, slow := &slowLog{commit: time.Millisecond}, &slowLog{commit: 5 * time.Second}
			require.Equal(t, 1, fast.tries(t, exemplarsFor(entries)))
			require.Equal(t, entries, slow.tries(t, exemplarsFor(entries)))
			require.True(t, slices.Equal(fast.store.recordsOf("team"), slow.store.recordsOf("team")))
		}
	})
}

func TestExemplarsThatMayHaveBeenDeletedAreStoredAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		l, all := &slowLog{commit: time.Millisecond}, exemplarsFor(2)
		require.Equal(t, 1, l.tries(t, all))
		l.deposed = true
		require.Zero(t, l.tries(t, all))
		l.deposed = false

		up := [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "up")}}
		deletion, err := l.store.DeletionEntry(t.Context(), "team", up, 0, 9)
		require.NoError(t, err)
		require.NoError(t, l.store.Apply(deletion))
		require.Len(t, l.store.recordsOf("team"), len(all)-10)
		require.Equal(t, 1, l.tries(t, all))
		require.Len(t, l.store.recordsOf("team"), len(all))
	})
}
