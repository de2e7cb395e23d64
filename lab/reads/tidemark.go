package reads

import (
	"context"
	"errors"
	"net/http"
	"regexp"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// neverSeal is the block duration while queries are timed. It keeps the recent points of a kept folder out of blocks.
const neverSeal = "100000h"

// tidemark is the system under test.
type tidemark struct{ options }

// start waits for the blocks, since a node builds again those that no snapshot has yet recorded.
func (t tidemark) start(ctx context.Context, c *cluster, dir string) (*server, error) {
	s, urls, err := t.startSealing(ctx, dir, neverSeal)
	if err != nil || c.only != "" {
		return s, err
	}
	if err := awaitSealed(ctx, urls, 2); err != nil {
		s.stop()
		return nil, err
	}
	return s, nil
}

func (t tidemark) startSealing(ctx context.Context, dir, blockDuration string) (*server, []string, error) {
	nodes, err := localcluster.Start(ctx, localcluster.Config{
		Binary: t.binary, Dir: dir, Nodes: t.nodes, Partitions: 16, Replicas: min(3, t.nodes),
		Args: func(int) []string {
			return append([]string{"--block-duration", blockDuration, "--memory", t.memory}, t.serveArgs...)
		},
	})
	if err != nil {
		return nil, nil, err
	}
	s := &server{url: nodes.Nodes[0].URL, stop: nodes.Stop}
	for _, n := range nodes.Nodes {
		s.pids = append(s.pids, n.PID())
	}
	return s, nodes.URLs(), nil
}

// fill writes the history, has it sealed, and writes the recent points.
func (t tidemark) fill(ctx context.Context, c *cluster, dir string) error {
	senders := []sender{{}}
	if c.pair {
		senders = []sender{{view{0, true}, "a"}, {view{1, true}, "b"}}
	}
	during := func(blockDuration string, do func(s *server, urls []string) error) error {
		s, urls, err := t.startSealing(ctx, dir, blockDuration)
		if err != nil {
			return err
		}
		defer s.stop()
		return do(s, urls)
	}
	// The span of a block goes by the period. A shorter one would cut the history into thousands, each with its own sync.
	err := during("15s", func(s *server, urls []string) error {
		err := await(ctx, func() error {
			_, _, err := s.call(ctx, http.MethodPut, "/admin/tenants/"+tenant, `{"max_series": 0, "max_new_series_per_second": 0, "max_points_per_second": 0}`)
			return err
		})
		if err != nil {
			return err
		}
		if err := c.loadHistory(ctx, s.url, senders); err != nil || c.only != "" {
			return err
		}
		return awaitSealed(ctx, urls, 160)
	})
	if err != nil {
		return err
	}
	return during(neverSeal, func(s *server, _ []string) error {
		defer s.settle(ctx, t.settle)
		return c.loadRecent(ctx, s.url, senders)
	})
}

var sealingMetrics = regexp.MustCompile(`(?m)^tidemark_shard_(block_bytes|unsealed_periods) (\S+)$`)

// awaitSealed returns once the nodes have had the same blocks, and nothing left to seal, at so many looks in a row.
func awaitSealed(ctx context.Context, urls []string, steadyLooks int) error {
	var (
		last   string
		steady int
	)
	return await(ctx, func() error {
		var now, blocks, unsealed string
		for _, url := range urls {
			metrics, _, err := (&server{url: url}).call(ctx, http.MethodGet, "/metrics", "")
			if err != nil {
				return err
			}
			for _, m := range sealingMetrics.FindAllStringSubmatch(string(metrics), -1) {
				now += m[0]
				if m[2] != "0" && m[1] == "block_bytes" {
					blocks = m[2]
				} else if m[2] != "0" {
					unsealed = m[2]
				}
			}
		}
		if steady++; now != last || blocks == "" || unsealed != "" {
			last, steady = now, 0
		}
		if steady < steadyLooks {
			return errors.New("the history has not been sealed")
		}
		return nil
	})
}
