package bench

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/harborlight/tidemark/lab/agents"
)

// A reading is the state of the machine at one moment. CPU times are seconds since the run began.
type reading struct {
	at                       time.Time
	servers, client, machine float64
	withheld                 float64 // from each of the machine's cores, on average
	resident, anonymous      uint64
	backlog                  time.Duration
	queued                   int64         // writes that have waited for a connection, since the run began
	late                     time.Duration // how long after it was due the reading began
}

// A meter reads /proc twice a second. Where there is none, all its figures are zero.
type meter struct {
	pids    func() []int
	backlog func() time.Duration
	queued  func() int64

	mu       sync.Mutex
	spent    map[int]float64 // by every server process there has been
	readings []reading
}

func (m *meter) run(ctx context.Context) {
	for due := time.Now(); agents.Sleep(ctx, time.Until(due)); due = time.Now().Add(time.Second / 2) {
		// A goroutine that a timer woke runs ahead of the others. After yielding, it has waited as they do.
		runtime.Gosched()
		m.read(time.Since(due))
	}
}

func (m *meter) read(late time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := reading{at: time.Now(), backlog: m.backlog(), queued: m.queued(), late: late}
	for _, pid := range m.pids() {
		if cpu, status, ok := usage(pid); ok {
			m.spent[pid] = cpu
			r.resident += status.VmRSS
			r.anonymous += status.RssAnon
		}
	}
	for _, cpu := range m.spent {
		r.servers += cpu
	}
	r.client, _, _ = usage(os.Getpid())
	if proc, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := proc.Stat()
		c := stat.CPUTotal
		r.machine = c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ
		r.withheld = c.Steal / float64(max(1, len(stat.CPU)))
	}
	m.readings = append(m.readings, r)
}

func usage(pid int) (cpu float64, status procfs.ProcStatus, ok bool) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return 0, status, false
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, status, false
	}
	status, err = proc.NewStatus()
	return stat.CPUTime(), status, err == nil
}

// resources is what a phase cost.
type resources struct {
	Cores        float64 `json:"cores"`         // of all the servers
	ClientCores  float64 `json:"client_cores"`  // of the benchmark itself
	MachineCores float64 `json:"machine_cores"` // of everything, to show a busy machine
	PeakGiB      float64 `json:"peak_resident_gib"`
	AnonymousGiB float64 `json:"peak_anonymous_gib"` // without mapped files
	// The backlog is the age of the oldest point that an agent has not had acknowledged.
	PeakBacklog float64 `json:"peak_backlog_seconds"`
	LastBacklog float64 `json:"last_backlog_seconds"`
	// BenchmarkLimit, if it is not empty, says why the phase's figures are in part the benchmark's own.
	BenchmarkLimit string `json:"benchmark_limit,omitempty"`
}

func (m *meter) during(from, to time.Time) (res resources) {
	m.mu.Lock()
	defer m.mu.Unlock()
	in := slices.DeleteFunc(slices.Clone(m.readings), func(r reading) bool { return r.at.Before(from) || r.at.After(to) })
	if len(in) < 2 {
		return res
	}
	first := in[0]
	last := in[len(in)-1]
	seconds := last.at.Sub(first.at).Seconds()
	res.Cores = round((last.servers - first.servers) / seconds)
	res.ClientCores = round((last.client - first.client) / seconds)
	res.MachineCores = round((last.machine - first.machine) / seconds)
	res.LastBacklog = round(last.backlog.Seconds())
	for _, r := range in {
		res.PeakGiB = max(res.PeakGiB, round(float64(r.resident)/(1<<30)))
		res.AnonymousGiB = max(res.AnonymousGiB, round(float64(r.anonymous)/(1<<30)))
		res.PeakBacklog = max(res.PeakBacklog, round(r.backlog.Seconds()))
	}
	res.BenchmarkLimit = benchmarkLimit(in)
	return res
}

// lastBacklogOver returns when, up to a time, the backlog was last over a limit, or the zero time.
func (m *meter) lastBacklogOver(limit time.Duration, until time.Time) (last time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range m.readings {
		if r.backlog > limit && !r.at.After(until) {
			last = r.at
		}
	}
	return last
}

// benchmarkLimit says what kept the benchmark from offering its load on time during some readings, if anything did.
func benchmarkLimit(in []reading) string {
	const noticeable = 10 * time.Millisecond
	var late time.Duration
	for _, r := range in {
		late += r.late / time.Duration(len(in))
	}
	if late > noticeable {
		return fmt.Sprintf("its own work waited %v for a core on average; give it more cores, or spread it over machines with --part",
			late.Round(time.Millisecond))
	}
	// A mean over the phase hides this, yet a few such seconds decide a p99.
	const stretch = 20 // readings
	for i := stretch; i < len(in); i++ {
		if share := (in[i].withheld - in[i-stretch].withheld) / in[i].at.Sub(in[i-stretch].at).Seconds(); share > 0.4 {
			return fmt.Sprintf("its host withheld %.0f%% of its machine for 10 s, at %s", 100*share, in[i].at.Format(time.TimeOnly))
		}
	}
	if queued := in[len(in)-1].queued - in[0].queued; queued > 0 {
		return fmt.Sprintf("%d writes waited for one of its connections; raise its limit on open files, or use --part", queued)
	}
	return ""
}

func pidsNamed(names []string) (pids []int) {
	all, _ := procfs.AllProcs()
	for _, proc := range all {
		if name, err := proc.Comm(); err == nil && slices.Contains(names, name) && proc.PID != os.Getpid() {
			pids = append(pids, proc.PID)
		}
	}
	return pids
}

// diskUse adds up the files in some folders by extension, which tells logs from blocks.
// It ignores those that vanish meanwhile.
func diskUse(dirs []string) map[string]int64 {
	bytes := map[string]int64{}
	for _, dir := range dirs {
		_ = fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				if info, err := entry.Info(); err == nil {
					bytes[path.Ext(name)] += info.Size()
				}
			}
			return nil
		})
	}
	return bytes
}
