package verify

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/harborlight/tidemark/internal/lab/rig"
)

// local is a cluster on this machine, as the faults see it.
type local struct {
	ctx     context.Context
	cluster *rig.Cluster

	mu    sync.Mutex
	nodes []*rig.Node
}

const startWithin = 3 * time.Minute

func startLocal(ctx context.Context, cfg Config, alertmanager string) (*local, error) {
	starting, cancel := context.WithTimeout(ctx, startWithin)
	defer cancel()
	cluster, err := rig.Start(starting, rig.Config{
		Binary: cfg.Binary, Dir: cfg.Dir, Nodes: cfg.Nodes, Partitions: cfg.Partitions, Replicas: cfg.Replicas,
		Alertmanagers: []string{alertmanager},
	})
	if err != nil {
		return nil, err
	}
	return &local{ctx: ctx, cluster: cluster, nodes: slices.Clone(cluster.Nodes)}, nil
}

func (l *local) Node(i int) *rig.Node {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nodes[i]
}

// Add leaves it to its caller to judge a node that does not become ready.
func (l *local) Add() *rig.Node {
	ctx, cancel := context.WithTimeout(l.ctx, startWithin)
	defer cancel()
	node, _ := l.cluster.Add(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nodes = append(l.nodes, node)
	return node
}

func (l *local) crashed() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, n := range l.nodes {
		if n.Crashed() {
			return fmt.Errorf("%s exited unbidden; see %s", n.Name, n.Log())
		}
	}
	return nil
}
