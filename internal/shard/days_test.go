package shard

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/lab/fleet"
)

var (
	churnDays  = flag.Int("days", 4, "how many days TestMemoryAndDiskLevelOff simulates")
	churnHosts = flag.Int("hosts", 3, "about how many hosts it has")
	churnKeep  = flag.Duration("retention", 6*time.Hour, "how long it keeps their points")
)

// Every host is a container that lives for half an hour, so all series are new 48 times a day.
func TestMemoryAndDiskLevelOff(t *testing.T) {
	world := fleet.New(fleet.Config{Seed: 1, Tenants: 3, Hosts: 10 * *churnHosts, Lifetime: 30 * time.Minute})
	n := newNode(t, Config{BlockDuration: min(time.Hour, *churnKeep/48), Retention: func(string) time.Duration { return *churnKeep }}, world, 2, unsynced{vfs.OS(t.TempDir())})
	n.hosts = slices.DeleteFunc(n.hosts, func(h nodeHost) bool { return !h.Churns })
	type peak struct{ series, files, memory, disk int64 }
	peaks := make([]peak, *churnDays)
	for day := range peaks {
		p := &peaks[day]
		for range 48 {
			n.run(30 * time.Minute)
			st := n.store.Stats()
			p.series, p.files = max(p.series, int64(st.Series)), max(p.files, int64(st.Files))
			p.memory, p.disk = max(p.memory, st.SeriesTableBytes+st.HeadBytes+st.IndexBytes), max(p.disk, st.PointBytes+st.LabelBytes+st.BlockBytes)
		}
		written := testutil.ToFloat64(n.store.metrics.writtenBytes.WithLabelValues(chunkFiles.String()))
		t.Logf("day %2d: at most %+v; so far %d series and %.0f bytes of blocks written; resident %.0f MiB", day+1, *p, n.shards[0].serial, written, residentBytes()/(1<<20))
		n.requireHistory(t, n.hosts[day%len(n.hosts)].Host)
	}
	settled := peaks[*churnKeep*2/(24*time.Hour):]
	last := peaks[len(peaks)-1]
	require.Less(t, last.memory, settled[0].memory*5/4)
	// Whole blocks expire at once, so one day's peak differs from the next one's. Two days are compared with two later ones.
	require.Less(t, max(last.disk, peaks[len(peaks)-2].disk), max(settled[0].disk, settled[1].disk)*9/8)
	require.Less(t, last.files, int64(50))
}

// requireHistory checks all that is left of a host's points, through its many incarnations.
func (n *node) requireHistory(t *testing.T, h *fleet.Host) {
	sel := n.selection(h.Tenant, *churnKeep-time.Minute, "__name__", "node_load1", "host", h.Name)
	want := answer{}
	for s := range h.Scrapes(max(sel.MinT, start), sel.MaxT+1) {
		slot := fleet.Slots("node_load1")[0]
		l := model.FromPrometheus(s.Series(slot))
		if n.route(h.Tenant, idOf(h.Tenant.ID, l))%2 == 1 {
			continue
		}
		if want[l.String()] == nil {
			want[l.String()] = map[int64]string{}
		}
		want[l.String()][s.T] = floatText(s.Value(slot))
	}
	got, err := query(t, n.store, sel)
	require.NoError(t, err)
	require.NotEmpty(t, want)
	require.Equal(t, want, got)
}
