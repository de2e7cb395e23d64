package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/tidemark/internal/blockstore"
	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
)

// What a backup and a node tell each other about an archive.
const (
	// ClusterHeader has the ID of the cluster that the archive is of.
	ClusterHeader = "X-Tidemark-Cluster"
	// SkipLostParameter asks the node to leave out the blocks that it finds missing or damaged, and not to fail.
	SkipLostParameter = "skip_lost"
	// LostHeader names those blocks, with spaces between them.
	LostHeader = "X-Tidemark-Lost-Blocks"
)

// sources are the nodes that one backup reads from.
type sources struct {
	named   client.Cluster
	cluster string
	// members has the IDs of the cluster's nodes.
	members []string
	// failed has the URLs of the nodes that were down at the start, or whose last request failed. They are asked last.
	failed sync.Map
	// clusters has, by URL, the cluster of each node that is of a release without ClusterHeader.
	clusters sync.Map
}

// A source is the node that one attempt reads from.
type source struct {
	*sources
	node     client.Cluster
	skipLost bool
}

// A copier stores the file of one partition.
type copier func(context.Context, source, model.Partition) (Archive, error)

func clusterOf(s catalog.Snapshot) string {
	return blockstore.ClusterFolder(s.InitialCluster.Cluster.ID)
}

// A placement is what /admin/partitions says of where a partition is.
type placement struct {
	Replicas   []string `json:"replicas"`
	MovingFrom []string `json:"moving_from"`
	MovingTo   []string `json:"moving_to"`
}

// holders returns the URLs of the nodes that may hold a partition. The listed replicas come first, in an order that spreads
// the partitions over them. During a move that list may be empty, or soon out of date.
func (placed placement) holders(p int, urls map[string]string) (holders []string) {
	first := p % max(len(placed.Replicas), 1)
	for _, id := range slices.Concat(placed.Replicas[first:], placed.Replicas[:first], placed.MovingFrom, placed.MovingTo) {
		if url := urls[id]; url != "" && !slices.Contains(holders, url) {
			holders = append(holders, url)
		}
	}
	return holders
}

// copyPartitions needs the manifest's catalog, which says what cluster the archives must be of.
func (m *Manifest) copyPartitions(ctx context.Context, from client.Cluster, progress Progress, copyOne copier) error {
	var partitions []placement
	var nodes []struct{ ID, URL, State string }
	if err := get(ctx, from, "/admin/partitions", &partitions); err != nil {
		return err
	}
	if err := get(ctx, from, "/admin/nodes", &nodes); err != nil {
		return err
	}
	s := &sources{named: from, cluster: clusterOf(m.Catalog)}
	urls := map[string]string{}
	for _, n := range nodes {
		urls[n.ID], s.members = n.URL, append(s.members, n.ID)
		if n.State == "down" || n.State == "dead" {
			s.failed.Store(n.URL, true)
		}
	}
	m.Archives = make([]Archive, len(partitions))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(copyConcurrency)
	for p, placed := range partitions {
		replicas := placed.holders(p, urls)
		copies.Go(func() (err error) {
			defer progress(len(partitions))
			m.Archives[p], err = s.copy(copying, model.Partition(p), replicas, copyOne)
			return err
		})
	}
	return copies.Wait()
}

// copy gives each replica its turn, and then the node that was named, in case they have moved. Only
// after that does it do without lost blocks, since one replica may have a block that another cannot get.
func (s *sources) copy(ctx context.Context, p model.Partition, replicas []string, copyOne copier) (a Archive, _ error) {
	var turns []string
	rounds := 0
	err := retry(ctx, func() (err error) {
		if len(turns) == 0 {
			turns = append(slices.Clone(replicas), s.named.URL)
			rounds++
		}
		next := max(0, slices.IndexFunc(turns[:len(turns)-1], func(url string) bool { _, failed := s.failed.Load(url); return !failed }))
		from := source{sources: s, node: s.named, skipLost: rounds > 1}
		from.node.URL = turns[next]
		turns = slices.Delete(turns, next, next+1)
		if err = from.checkMember(ctx); err == nil {
			a, err = copyOne(ctx, from, p)
		}
		if err == nil {
			s.failed.Delete(from.node.URL)
			return nil
		}
		s.failed.Store(from.node.URL, true)
		if client.StatusOf(err)/100 == 4 && from.node.URL != s.named.URL {
			// Something else may be listening at that address, so its refusal is not the last word.
			err = fmt.Errorf("%v", err)
		}
		return fmt.Errorf("partition %d from %s, whose log may say more: %w", p, from.node.URL, err)
	})
	return a, err
}

// checkMember asks without the token who listens at a node's URL, since that address may have been given to another program.
func (s source) checkMember(ctx context.Context) error {
	if s.node.Token == "" || s.node.URL == s.named.URL {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	id, err := s.node.NodeID(ctx)
	if err == nil && !slices.Contains(s.members, id) {
		return errors.New("what listens there is no node of this cluster")
	}
	return err
}

// openArchive also returns the names of the blocks that the node has left out because they are lost.
func (s source) openArchive(ctx context.Context, p model.Partition, omit ...string) (_ io.ReadCloser, lost []string, _ error) {
	method := http.MethodGet
	if len(omit) > 0 {
		method = http.MethodPost
	}
	path := fmt.Sprintf("/admin/backup/partitions/%d?%s=%t", p, SkipLostParameter, s.skipLost)
	var header http.Header
	body, err := client.UnlessStalled(ctx, patience, func(ctx context.Context) (io.ReadCloser, error) {
		// The files are compressed already.
		answer, err := s.node.Do(ctx, method, path, []byte(strings.Join(omit, "\n")), "Accept-Encoding", "identity")
		if err != nil {
			return nil, err
		}
		header = answer.Header
		return answer.Body, nil
	})
	if err != nil {
		return nil, nil, err
	}
	if err := s.checkCluster(ctx, header.Get(ClusterHeader)); err != nil {
		_ = body.Close()
		return nil, nil, err
	}
	return wholeArchive(body), strings.Fields(header.Get(LostHeader)), nil
}

func (s source) openReplica(ctx context.Context, p model.Partition) (*tempReplica, error) {
	body, _, err := s.openArchive(ctx, p)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return unpackReplica(p, body, nil, nil)
}

// checkCluster takes what the node has said with an archive. One of an earlier release says nothing, and is asked for its catalog.
func (s source) checkCluster(ctx context.Context, said string) error {
	if known, ok := s.clusters.Load(s.node.URL); ok {
		said = cmp.Or(said, known.(string))
	}
	if said == "" {
		var snapshot catalog.Snapshot
		data, err := callOnce(ctx, s.node, http.MethodGet, catalogPath, nil)
		if err := cmp.Or(err, decodeAnswer(s.node, data, &snapshot)); err != nil {
			return err
		}
		said = clusterOf(snapshot)
		s.clusters.Store(s.node.URL, said)
	}
	if said != s.cluster {
		return fmt.Errorf("it is a node of cluster %s, and not of %s", said, s.cluster)
	}
	return nil
}
