//go:build faults

package faults

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/lab/bench"
	"github.com/harborlight/tidemark/lab/fleet"
)

// testSlowNodes makes every node's disk slow for minutes, while 100 tenants' agents share three connections. Their
// writes then wait where no node sees them. It is a run of the benchmark, at true speed and with default settings,
// because the senders of "tidemark-lab verify" never wait for another tenant's.
func testSlowNodes(t *testing.T, binary string) {
	const hosts, slowSeconds = 400, 130
	dir := t.TempDir()
	var out bytes.Buffer
	progress := &cueWriter{cue: "warm-up", action: func() { assert.NoError(t, slowDisks(dir, slowSeconds)) }}
	cmd := bench.Command()
	cmd.SilenceUsage = true
	cmd.SetArgs(append(strings.Fields(fmt.Sprintf(
		"--json --probes --nodes 3 --partitions 16 --scale %v --tenants 100 --rules 600 --qps 1 --write-requests 3 --fill 2m --warmup 15s --duration %ds",
		hosts*fleet.SeriesPerHost/5e6, slowSeconds)), "--binary", binary, "--data", dir))
	cmd.SetOut(&out)
	cmd.SetErr(progress)
	err := cmd.ExecuteContext(t.Context())
	t.Log("\n" + progress.text.String())
	if err != nil {
		evidence, _ := readFromRun(dir, "evidence.txt") // There is none unless a page was false or late.
		t.Fatalf("%v\n%.50000s", err, evidence)
	}
	require.Regexp(t, `steady .* backlog ([4-9]\d|\d{3}) s`, progress.text.String(), "the senders never fell far behind, so the run proves nothing")
	var report struct{ Pages struct{ Expected int } }
	require.NoError(t, json.Unmarshal(out.Bytes(), &report))
	require.Positive(t, report.Pages.Expected)
}

// A cueWriter keeps what it is given, and acts when that first has the cue in it.
type cueWriter struct {
	mu     sync.Mutex
	text   strings.Builder
	cue    string
	action func()
}

func (w *cueWriter) Write(line []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.action != nil && bytes.Contains(line, []byte(w.cue)) {
		w.action()
		w.action = nil
	}
	return w.text.Write(line)
}

// readFromRun reads a file in the folder that the benchmark has made in dir.
func readFromRun(dir, name string) ([]byte, error) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*", name)) // The pattern is well formed.
	if len(paths) == 0 {
		return nil, fmt.Errorf("the benchmark wrote no %s", name)
	}
	return os.ReadFile(paths[0])
}

func slowDisks(dir string, seconds int) error {
	text, err := readFromRun(dir, "cluster.json")
	if err != nil {
		return err
	}
	var cluster struct{ Nodes []struct{ URL string } }
	if err := json.Unmarshal(text, &cluster); err != nil {
		return err
	}
	for _, node := range cluster.Nodes {
		order := fmt.Sprintf(`{"disk": "slow", "seconds": %d}`, seconds)
		resp, err := http.Post(node.URL+"/admin/faults", "application/json", strings.NewReader(order))
		if err != nil {
			return err
		}
		resp.Body.Close()
		if resp.StatusCode/100 != 2 {
			return fmt.Errorf("%s refused the fault: %s", node.URL, resp.Status)
		}
	}
	return nil
}
