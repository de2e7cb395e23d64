package bench

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/agents"
)

const profileLength = 30 * time.Second

// profile takes profiles of a phase: of the first node at its start, or of this part's share of the nodes in its middle.
func (r *run) profile(ctx context.Context, phase string, d time.Duration) (wait func()) {
	var wg sync.WaitGroup
	if r.profiles == "" || phase == "warm-up" {
		return wg.Wait
	}
	save := func(node int, name string, after time.Duration) {
		wg.Go(func() {
			if !agents.Sleep(ctx, after) {
				return
			}
			if err := r.system.saveProfiles(ctx, node, filepath.Join(r.profiles, strings.ReplaceAll(name, " ", "-")), d); err != nil {
				fmt.Fprintln(r.log, "no profile:", err)
			}
		})
	}
	if r.part.of == 0 {
		save(0, phase, 0)
		return wg.Wait
	}
	for node := r.part.number - 1; node < len(r.system.queryURLs); node += r.part.of {
		save(node, fmt.Sprintf("%s.%d", phase, node), (d-profileLength)/2)
	}
	return func() {} // A node that is cut off must not hold up the timetable.
}

// saveProfiles keeps a node's profiles of the next d, in files whose names begin alike.
func (s *system) saveProfiles(ctx context.Context, node int, stem string, d time.Duration) error {
	if err := os.MkdirAll(filepath.Dir(stem), 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	cpu := fmt.Sprintf("profile?seconds=%d", int(max(1, min(profileLength.Seconds(), d.Seconds()-1))))
	for _, p := range [][2]string{{"cpu", cpu}, {"goroutine", "goroutine"}, {"heap", "heap"}} {
		body, err := s.call(ctx, http.MethodGet, s.queryURLs[node]+"/debug/pprof/"+p[1], "", "")
		if err != nil {
			return err
		}
		if err := os.WriteFile(stem+"."+p[0]+".pprof", body, 0o644); err != nil {
			return err
		}
	}
	return nil
}
