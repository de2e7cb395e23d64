package account

import (
	"bufio"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/harborlight/tidemark/lab/agents"
)

const sampleEvery = 2 * time.Second

// A sample is the state of one machine at one moment.
type sample struct {
	At   time.Time `json:"at"`
	Name string    `json:"name"` // the URL of its node, if it has one
	// Values has the node's metrics as it names them, and the machine's own under the names below.
	Values map[string]float64 `json:"values"`
}

// Times are seconds since the machine started.
const (
	cpuBusy, cpuIdle, cpuDisk, cpuWithheld, cpuInterrupts = "cpu_busy", "cpu_idle", "cpu_iowait", "cpu_steal", "cpu_interrupts"
	cpuOfProgram                                          = "cpu_program:"
	sentBytes, resentSegments                             = "sent_bytes", "resent_segments"
	diskBusy, diskWritten                                 = "disk_busy", "disk_written_bytes"
	yardstick                                             = "yardstick_seconds"
	roundTrip                                             = "round_trip_seconds"
	ready                                                 = "ready"
)

// keepSampling writes a sample every two seconds until ctx ends. node and peer may be empty.
func keepSampling(ctx context.Context, name, node, peer string, to io.Writer) error {
	packed := gzip.NewWriter(to)
	client := &http.Client{Timeout: sampleEvery}
	for agents.Sleep(ctx, time.Until(time.Now().Truncate(sampleEvery).Add(sampleEvery))) {
		s := sample{At: time.Now(), Name: name, Values: map[string]float64{yardstick: timeYardstick().Seconds()}}
		if err := s.readMachine(); err != nil {
			return err
		}
		if peer != "" {
			s.Values[roundTrip] = timeRoundTrip(peer).Seconds()
		}
		if node != "" {
			s.readNode(client, node)
		}
		// The file is read while it grows, and its writer is killed rather than stopped.
		if err := errors.Join(json.NewEncoder(packed).Encode(s), packed.Flush()); err != nil {
			return err
		}
	}
	return packed.Close()
}

// timeYardstick times a fixed piece of work. That tells a slower processor, which no counter does.
func timeYardstick() time.Duration {
	numbers := rand.New(rand.NewPCG(1, 1)).Perm(10_000)
	began := time.Now()
	slices.Sort(numbers)
	return time.Since(began)
}

// timeRoundTrip times the network alone, since the peer's kernel accepts or refuses a connection without any program.
func timeRoundTrip(peer string) time.Duration {
	began := time.Now()
	if conn, err := net.DialTimeout("tcp", peer, sampleEvery/4); err == nil {
		defer conn.Close()
	}
	return time.Since(began)
}

func (s *sample) readMachine() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	stat, err := proc.Stat()
	if err != nil {
		return err
	}
	c, v := stat.CPUTotal, s.Values
	v[cpuBusy], v[cpuInterrupts] = c.User+c.Nice+c.System, c.IRQ+c.SoftIRQ
	v[cpuIdle], v[cpuDisk], v[cpuWithheld] = c.Idle, c.Iowait, c.Steal

	// The rest is left out where the kernel does not tell it.
	all, _ := proc.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.CPUTime() >= 1 {
			name, _, _ := strings.Cut(stat.Comm, "/") // The kernel's workers rename themselves after that.
			v[cpuOfProgram+name] += stat.CPUTime()
		}
	}
	// A tunnel's bytes pass two interfaces, and a partition's two devices. So the busiest counts, and not their sum.
	interfaces, _ := proc.NetDev()
	for name, line := range interfaces {
		if name != "lo" {
			v[sentBytes] = max(v[sentBytes], float64(line.TxBytes))
		}
	}
	if self, err := proc.Self(); err == nil {
		if snmp, err := self.Snmp(); err == nil && snmp.RetransSegs != nil {
			v[resentSegments] = *snmp.RetransSegs
		}
	}
	if block, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := block.ProcDiskstats()
		for _, d := range disks {
			v[diskBusy] = max(v[diskBusy], float64(d.IOsTotalTicks)/1000)
			v[diskWritten] = max(v[diskWritten], float64(d.WriteSectors)*512)
		}
	}
	return nil
}

// readNode adds nothing if the node does not answer, which is how the sample says so.
func (s *sample) readNode(client *http.Client, url string) {
	get := func(path string) (text string, ok bool) {
		req, err := http.NewRequest(http.MethodGet, url+path, nil)
		if err != nil {
			return "", false
		}
		if token := os.Getenv("TIDEMARK_TOKEN"); token != "" {
			req.Header.Set("Authorization", "Bearer "+token)
		}
		resp, err := client.Do(req)
		if err != nil {
			return "", false
		}
		defer resp.Body.Close()
		body, err := io.ReadAll(resp.Body)
		return string(body), err == nil && resp.StatusCode == http.StatusOK
	}
	text, ok := get("/metrics")
	if !ok {
		return
	}
	for line := range strings.Lines(text) {
		space := strings.LastIndexByte(line, ' ')
		if value, err := strconv.ParseFloat(strings.TrimSpace(line[space+1:]), 64); err == nil && space > 0 && line[0] != '#' && value != 0 {
			s.Values[line[:space]] = value
		}
	}
	if _, ok := get("/-/ready"); ok {
		s.Values[ready] = 1
	}
}

// readSamples reads a file of keepSampling's, which may break off.
func readSamples(path string) (samples machine, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	unpacked, err := gzip.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	for lines := json.NewDecoder(unpacked); ; {
		var s sample
		if err := lines.Decode(&s); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		samples = append(samples, s)
	}
}
