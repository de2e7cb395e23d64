package bench

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path"
	"strconv"
	"strings"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// These are series of a node's /metrics.
const (
	blocksWritten   = `tidemark_shard_written_bytes_total{kind="block"}`
	blockBytes      = "tidemark_shard_block_bytes"
	unsealedPeriods = "tidemark_shard_unsealed_periods"
	raftReplicas    = "tidemark_raft_replicas"
)

// totals holds the values of series by their names and labels, as /metrics writes them.
type totals map[string]float64

// sum adds up the series that begin with a prefix.
func (t totals) sum(prefix string) (total float64) {
	for name, v := range t {
		if strings.HasPrefix(name, prefix) {
			total += v
		}
	}
	return total
}

// scrapeNode returns nothing for a node that is down.
func (p *past) scrapeNode(ctx context.Context, n *localcluster.Node) totals {
	body, _ := p.system.call(ctx, http.MethodGet, n.URL+"/metrics", "", "")
	t := totals{}
	for line := range strings.Lines(string(body)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		t[name], _ = strconv.ParseFloat(value, 64)
	}
	return t
}

// scrape adds up the metrics of all nodes.
func (p *past) scrape(ctx context.Context) totals {
	all := totals{}
	for _, n := range p.servers.nodes() {
		for name, v := range p.scrapeNode(ctx, n) {
			all[name] += v
		}
	}
	return all
}

// retire kills a node, and remembers the bytes of blocks that it has written.
func (p *past) retire(ctx context.Context, node int) {
	n := p.servers.nodes()[node]
	p.blocksOfRetired += p.scrapeNode(ctx, n)[blocksWritten]
	n.Kill()
}

// noteNeeds reports on the first node that is never restarted.
func (p *past) noteNeeds(ctx context.Context, when string) {
	n := p.servers.nodes()[(p.victim+1)%p.nodes]
	m := p.scrapeNode(ctx, n)
	_, status, _ := usage(n.PID())
	p.note(m["tidemark_shard_files"]+m["tidemark_blocks_open_files"], "%s: open files, besides connections", when)
	p.note(float64(status.RssAnon)/1e6, "%s: memory, MB", when)
	p.note(m.sum("tidemark_shard_disk_bytes")/1e6, "%s: disk, MB", when)
	p.note(m["tidemark_raft_wal_bytes"]/1e6, "%s: log, MB", when)
}

// shardFiles returns the sizes of the files in a data folder that hold points or labels, by their names.
func shardFiles(dir string) map[string]int64 {
	sizes := map[string]int64{}
	_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		switch path.Ext(name) {
		case ".chunks", ".labels", ".index", ".block":
			if info, err := entry.Info(); err == nil {
				sizes[entry.Name()] = info.Size()
			}
		}
		return nil
	})
	return sizes
}
