package bench

import (
	"context"
	"io/fs"
	"os"
	"path"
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
	resident, anonymous      uint64
	backlog                  time.Duration
}

// A meter reads /proc twice a second. Where there is none, all its figures are zero.
type meter struct {
	pids    func() []int
	backlog func() time.Duration

	mu       sync.Mutex
	spent    map[int]float64 // by every server process there has been
	readings []reading
}

func (m *meter) run(ctx context.Context) {
	for m.read(); agents.Sleep(ctx, time.Second/2); {
		m.read()
	}
}

func (m *meter) read() {
	m.mu.Lock()
	defer m.mu.Unlock()
	r := reading{at: time.Now(), backlog: m.backlog()}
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
	return res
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
