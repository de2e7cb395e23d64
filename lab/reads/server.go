package reads

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/harborlight/tidemark/lab/agents"
)

// A server is Tidemark or its peer, while it runs.
type server struct {
	url  string
	pids []int
	stop func()
}

// call returns the body of a 2xx reply, and how long its last byte took. The reply travels compressed, as to a dashboard.
func (s *server) call(ctx context.Context, method, path, body string) ([]byte, time.Duration, error) {
	req, err := http.NewRequestWithContext(ctx, method, s.url+path, strings.NewReader(body))
	if err != nil {
		return nil, 0, err
	}
	req.Header = http.Header{"X-Scope-Orgid": {tenant}, "Cache-Control": {"no-store"}, "Accept-Encoding": {"gzip"}}
	began := time.Now()
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, 0, err
	}
	defer resp.Body.Close()
	reply, err := io.ReadAll(resp.Body)
	took := time.Since(began)
	if err == nil && resp.Header.Get("Content-Encoding") == "gzip" {
		reply, err = gunzip(reply)
	}
	if err == nil && resp.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %.300s", resp.Status, bytes.TrimSpace(reply))
	}
	return reply, took, err
}

func gunzip(packed []byte) ([]byte, error) {
	r, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil {
		return nil, err
	}
	return io.ReadAll(r)
}

// await tries something until it works, for up to two minutes.
func await(ctx context.Context, try func() error) error {
	for began := time.Now(); ; {
		if err := try(); err == nil || time.Since(began) > 2*time.Minute || !agents.Sleep(ctx, 100*time.Millisecond) {
			return err
		}
	}
}

// processorTime is what the server's processes and their children have used so far. It is 0 except on Linux.
// /proc counts in ticks of 10 ms, so it serves only for the children that have ended.
func (s *server) processorTime() (total time.Duration) {
	for _, pid := range s.pids {
		total += processorTimeOf(pid)
	}
	return total
}

func processorTimeOf(pid int) time.Duration {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	// This is the clock that clock_getcpuclockid(3) names.
	var own unix.Timespec
	_ = unix.ClockGettime(int32(^pid<<3|2), &own)
	stat, _ := proc.Stat()
	total := time.Duration(own.Nano()) + time.Duration(stat.CUTime+stat.CSTime)*10*time.Millisecond
	threads, _ := procfs.AllThreads(pid)
	for _, thread := range threads {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%d/children", pid, thread.PID))
		for field := range strings.FieldsSeq(string(children)) {
			var child int
			if _, err := fmt.Sscan(field, &child); err == nil {
				total += processorTimeOf(child)
			}
		}
	}
	return total
}

// settle waits until the server has finished its work in the background, or for the limit.
func (s *server) settle(ctx context.Context, limit time.Duration) {
	const glance = 500 * time.Millisecond
	for began := time.Now(); time.Since(began) < limit; {
		before := s.processorTime()
		if !agents.Sleep(ctx, glance) || s.processorTime()-before < glance/10*time.Duration(len(s.pids)) {
			return
		}
	}
}
