package localcluster

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

// stopWithin is how long a node has to stop cleanly before it is killed.
const stopWithin = 30 * time.Second

// Node is one node, running or not. Its methods are safe for concurrent use.
type Node struct {
	Name    string   `json:"-"`
	URL     string   `json:"url"`
	Peer    string   `json:"peer"`
	Data    string   `json:"data"`
	Command []string `json:"command"`

	cluster *Cluster

	mu      sync.Mutex
	id      string
	process *os.Process
	exited  chan struct{}
	stopped bool
	ending  string
}

// MarshalJSON gives the node's entry in cluster.json.
func (n *Node) MarshalJSON() ([]byte, error) {
	type fields Node
	return json.Marshal(struct {
		ID  string `json:"id"`
		PID int    `json:"pid"`
		*fields
	}{n.ID(), n.PID(), (*fields)(n)})
}

// ID returns the id that the node had when WaitReady last returned. A wiped node gets a new one.
func (n *Node) ID() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.id
}

// PID returns the process id of the node's latest start.
func (n *Node) PID() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Pid
}

// Log returns the path of the file that the node logs to.
func (n *Node) Log() string { return n.Data + ".log" }

// StateDir returns the folder in which the cluster's nodes keep what is to outlive their disks, unless Config.UserState is set.
func (n *Node) StateDir() string { return filepath.Join(n.cluster.cfg.Dir, "state") }

// RuntimeDir stands for the memory of the nodes' machine, which a reboot empties.
func (n *Node) RuntimeDir() string { return filepath.Join(n.cluster.cfg.Dir, "run") }

// Exited returns a channel that is closed when the process of the latest start has ended.
func (n *Node) Exited() <-chan struct{} {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.exited
}

// Running reports whether the node's process exists, paused or not.
func (n *Node) Running() bool {
	exited := n.Exited()
	select {
	case <-exited:
		return false
	default:
		return exited != nil
	}
}

// Crashed reports whether the process has ended without being told to.
func (n *Node) Crashed() bool { return n.wanted() && !n.Running() }

// Ending says how the process last ended: its exit status, or the signal that killed it.
func (n *Node) Ending() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.ending
}

func (n *Node) wanted() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.process != nil && !n.stopped
}

// Start starts the process and does not wait for it to be ready.
func (n *Node) Start() error { return n.start() }

// StartWithClock is Start with a wall clock that is so far ahead, until the node stops. It needs a build with faults.
func (n *Node) StartWithClock(ahead time.Duration) error {
	if ahead == 0 {
		return n.start()
	}
	behind := n.Log() + ".clock"
	if err := os.WriteFile(behind, []byte((-ahead).String()), 0o644); err != nil {
		return err
	}
	return n.start("TIDEMARK_FAST_CLOCK=" + behind)
}

func (n *Node) start(env ...string) error {
	if n.Running() {
		return fmt.Errorf("%s is already running", n.Name)
	}
	log, err := os.OpenFile(n.Log(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	n.mu.Lock()
	cmd := exec.Command(n.Command[0], n.Command[1:]...)
	n.mu.Unlock()
	cmd.Env = append(n.environment(), env...)
	cmd.Stdout = log
	cmd.Stderr = log
	cmd.SysProcAttr = dieWithParent()
	var lines io.Reader = strings.NewReader("")
	if n.cluster.cfg.Output != nil {
		cmd.Stderr = nil
		lines, err = cmd.StderrPipe()
		if err != nil {
			return err
		}
	}
	started := make(chan error)
	go n.tend(cmd, log, lines, started)
	return <-started
}

func (n *Node) environment() []string {
	if n.cluster.cfg.UserState {
		return slices.Concat(os.Environ(), n.cluster.cfg.Env)
	}
	return slices.Concat(os.Environ(), []string{"XDG_STATE_HOME=" + n.StateDir(), "XDG_RUNTIME_DIR=" + n.RuntimeDir()}, n.cluster.cfg.Env)
}

// tend sees a process from its start to its end.
func (n *Node) tend(cmd *exec.Cmd, log *os.File, lines io.Reader, started chan<- error) {
	// Linux kills a child that is to die with its parent as soon as the thread that started it ends.
	runtime.LockOSThread()
	exited := make(chan struct{})
	defer close(exited)
	defer log.Close()
	if err := cmd.Start(); err != nil {
		started <- fmt.Errorf("starting %s: %w", n.Name, err)
		return
	}
	n.mu.Lock()
	n.process = cmd.Process
	n.exited = exited
	n.stopped = false
	n.mu.Unlock()
	started <- nil

	n.relay(io.TeeReader(lines, log))
	_ = cmd.Wait() // ProcessState says the same.
	n.mu.Lock()
	defer n.mu.Unlock()
	n.ending = cmd.ProcessState.String()
	if !n.stopped {
		fmt.Fprintln(log, "the process ended unasked:", n.ending)
	}
}

func (n *Node) relay(log io.Reader) {
	for lines := bufio.NewReader(log); ; {
		line, err := lines.ReadString('\n')
		if err != nil {
			return
		}
		n.cluster.output.Lock()
		fmt.Fprintf(n.cluster.cfg.Output, "%s  %s", n.Name, line)
		n.cluster.output.Unlock()
	}
}

// WaitReady waits until the node says that it is ready. It fails if the process ends.
func (n *Node) WaitReady(ctx context.Context) error {
	for {
		id, err := n.askReady(ctx)
		if err == nil {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.id = id
			return nil
		}
		select {
		case <-n.Exited():
			log, _ := os.ReadFile(n.Log())
			return fmt.Errorf("%s has ended (%s); %s ends with:\n%s", n.Name, n.Ending(), n.Log(), log[max(0, len(log)-2000):])
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready (%v): %w", n.Name, err, ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
}

func (n *Node) askReady(ctx context.Context) (id string, err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/-/ready", nil)
	if err != nil {
		return "", err
	}
	req.Close = true
	resp, err := n.cluster.http.Do(req)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		why, _ := io.ReadAll(io.LimitReader(resp.Body, 200))
		return "", fmt.Errorf("%s", strings.TrimSpace(string(why)))
	}
	return resp.Header.Get("X-Tidemark-Node"), nil
}

// Restart starts a node that has ended, and waits until it is ready.
func (n *Node) Restart(ctx context.Context) error {
	if err := n.Start(); err != nil {
		return err
	}
	return n.WaitReady(ctx)
}

// Try runs another program with the arguments of a node that is not running, until it ends or ctx does.
// It returns what the program has printed.
func (n *Node) Try(ctx context.Context, binary string) (string, error) {
	cmd := exec.CommandContext(ctx, binary, n.Command[1:]...)
	cmd.Env = n.environment()
	output, err := cmd.CombinedOutput()
	return strings.TrimSpace(string(output)), err
}

// Pause freezes the process.
func (n *Node) Pause() {
	// On a busy machine, the other threads run on until the one that has the signal gets a processor.
	for sent := n.signal(syscall.SIGSTOP, false); sent && !n.isStopped(); sent = n.Running() {
		time.Sleep(time.Millisecond)
	}
}

// isStopped reports true where there is no /proc to tell.
func (n *Node) isStopped() bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
	return err != nil || strings.Contains(string(status), "(stopped)")
}

// Resume wakes a paused process.
func (n *Node) Resume() { n.signal(syscall.SIGCONT, false) }

// Kill ends the process as a crash would, and waits until it has gone.
func (n *Node) Kill() {
	if n.signal(syscall.SIGKILL, true) {
		<-n.Exited()
	}
}

// Stop asks the process to stop, and waits until it has gone.
func (n *Node) Stop() {
	if !n.signal(syscall.SIGTERM, true) {
		return
	}
	n.Resume()
	select {
	case <-n.Exited():
	case <-time.After(stopWithin):
		n.Kill()
	}
}

func (n *Node) signal(s syscall.Signal, ending bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return false
	}
	n.stopped = n.stopped || ending
	_ = n.process.Signal(s) // Fails only if the process has ended already.
	return true
}

// Wipe empties the disk of a node that is not running.
func (n *Node) Wipe() error { return os.RemoveAll(n.Data) }

// SaveDisk copies the disk of a node that is paused or not running to a new folder.
func (n *Node) SaveDisk(to string) error { return os.CopyFS(to, os.DirFS(n.Data)) }

// RestoreDisk replaces the disk of a node that is not running by a saved copy.
func (n *Node) RestoreDisk(from string) error {
	if err := n.Wipe(); err != nil {
		return err
	}
	return os.CopyFS(n.Data, os.DirFS(from))
}
