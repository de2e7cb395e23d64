package reads

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/harborlight/tidemark/internal/localcluster"
)

// A peer is another store with Prometheus's API, which is timed beside Tidemark. Its answers are not checked.
type peer struct{ options }

func (p peer) command(c *cluster) []string {
	if p.victoriaMetrics == "" {
		return strings.Fields(p.peer)
	}
	command := []string{
		p.victoriaMetrics, "-storageDataPath={data}", "-httpListenAddr={listen}", "-memory.allowedBytes=" + p.memory,
		"-search.disableCache", "-search.maxQueryDuration=60s", "-search.logSlowQueryDuration=0",
		"-search.maxUniqueTimeseries=2000000", "-search.maxSeries=2000000", "-search.maxSamplesPerQuery=0",
	}
	if c.pair {
		command = append(command, "-dedup.minScrapeInterval=15s")
	}
	return command
}

func (p peer) start(ctx context.Context, c *cluster, dir string) (*server, error) {
	listen, argv := localcluster.FreeAddress(), p.command(c)
	for i := range argv {
		argv[i] = strings.NewReplacer("{data}", dir, "{listen}", listen).Replace(argv[i])
	}
	log, err := os.Create(dir + ".log")
	if err != nil {
		return nil, err
	}
	defer log.Close()
	running, end := context.WithCancel(ctx)
	cmd := exec.CommandContext(running, argv[0], argv[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = log, log, time.Minute
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if err := cmd.Start(); err != nil {
		end()
		return nil, err
	}
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // Its log says why.
		end()
		close(exited)
	}()
	s := &server{url: "http://" + listen, pids: []int{cmd.Process.Pid}, stop: func() { end(); <-exited }}
	err = await(running, func() error {
		_, _, err := s.call(running, http.MethodGet, "/-/ready", "")
		return err
	})
	if err != nil {
		s.stop()
		return nil, fmt.Errorf("the peer did not become ready; see %s: %w", log.Name(), err)
	}
	return s, nil
}

// fill gives VictoriaMetrics both halves of a pair with the same labels, which is how it deduplicates. Any other peer gets one half.
func (p peer) fill(ctx context.Context, c *cluster, dir string) error {
	senders := []sender{{}}
	if c.pair && p.victoriaMetrics != "" {
		senders = []sender{{view: view{0, true}}, {view: view{1, true}}}
	}
	s, err := p.start(ctx, c, dir)
	if err != nil {
		return err
	}
	defer s.stop()
	if err := c.loadHistory(ctx, s.url, senders); err != nil {
		return err
	}
	defer s.settle(ctx, p.settle)
	return c.loadRecent(ctx, s.url, senders)
}
