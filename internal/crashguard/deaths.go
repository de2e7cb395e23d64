package crashguard

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// These files are in the node's data folder. docs/formats/data-folder.md describes them.
const (
	lastWordsFile = "crash"
	deathsFile    = "set-aside"
)

const (
	// label is the profiler's label that has the key of a goroutine's work. The goroutines that it starts inherit it.
	label = "work"
	// watchEvery is short, since a node that is over its memory may have little time left.
	watchEvery = 100 * time.Millisecond
	// forgetAfter, from the end of its pause, lets go of work that never runs here again.
	forgetAfter = 7 * 24 * time.Hour
)

func (w Work) key() string { return w.Kind + "\n" + w.Tenant + "\n" + w.Name }

// The runtime lists the goroutine that crashed first. Goroutine 0 is its own.
var firstGoroutine = regexp.MustCompile(`(?m)^goroutine [1-9].*$`)

// The last words lack the runtime's message, so a stack overflow is known by where the runtime gave up.
var stackOverflow = regexp.MustCompile(`runtime\.throw\(.*\n\t.*\nruntime\.newstack\(`)

// culprit returns the work in which the runtime's last words say that the process crashed.
func culprit(lastWords []byte) (_ Work, ok bool) {
	// After a signal from outside, such as SIGQUIT, the first goroutine is whichever happened to run.
	if bytes.HasPrefix(lastWords, []byte("SIG")) {
		return Work{}, false
	}
	_, quoted, _ := strings.Cut(string(firstGoroutine.Find(lastWords)), `labels:{"`+label+`": `)
	quoted, _ = strconv.QuotedPrefix(quoted)
	key, _ := strconv.Unquote(quoted) // Without a label it is empty.
	parts := strings.SplitN(key, "\n", 3)
	if len(parts) < 3 {
		return Work{}, false
	}
	return Work{Kind: parts[0], Tenant: parts[1], Name: parts[2]}, true
}

// isOwnCrash reports whether the last words leave no doubt about their culprit, as only an overflow of its own stack does. A goroutine
// that work has started keeps its label though it may go on to serve others, as a connection does. And memory runs out for whoever asks next.
func isOwnCrash(lastWords []byte) bool {
	start := firstGoroutine.FindIndex(lastWords)[0]
	stack, _, _ := bytes.Cut(lastWords[start:], []byte("\n\n"))
	return bytes.Contains(stack, []byte("crashguard.(*Guard).RunShared")) && stackOverflow.Match(lastWords[:start])
}

// Open sets aside the work that ended earlier processes in a folder, and has the runtime leave this one's last words there.
// It must precede all work. If it fails, as on a full disk, the Guard still does what it can.
func (g *Guard) Open(dir string) error {
	deaths, loadErr := load(dir)
	for _, d := range deaths {
		if left := d.Until.Sub(g.cfg.Clock.Now()); left > -forgetAfter {
			d.until = g.cfg.Clock.Mono() + min(left, d.pause())
			g.deaths[d.Work.key()] = d
		}
	}
	path := filepath.Join(dir, lastWordsFile)
	lastWords, _ := os.ReadFile(path) // What cannot be read names no work.
	if w, ok := culprit(lastWords); ok {
		d := g.nextDeath(w, "it crashed a node")
		// A success would have cleared the count, so work that is named twice is no bystander.
		if d.Times == 1 && !isOwnCrash(lastWords) {
			d.Cause, d.Doubtful = "it may have crashed a node", true
		}
		g.deaths[w.key()] = d
	}
	g.anyDeaths.Store(len(g.deaths) > 0)
	if err := save(dir, g.encode(false)); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	defer f.Close()
	// The runtime prints a goroutine's labels only with this setting, and follows changes of the variable.
	err = os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+",tracebacklabels=1", ","))
	return errors.Join(loadErr, err, debug.SetCrashOutput(f, debug.CrashOptions{}))
}

func (g *Guard) nextDeath(w Work, cause string) death {
	d := death{Work: w, Times: g.deaths[w.key()].Times + 1, Cause: cause}
	d.Until, d.until = g.cfg.Clock.Now().Add(d.pause()), g.cfg.Clock.Mono()+d.pause()
	return d
}

// Watch keeps the folder's list up to date until ctx ends. While the node is over its memory, the list has the work under way
// that can wait, as if that had killed the node already.
func (g *Guard) Watch(ctx context.Context, dir string) {
	saved := g.encode(false)
	for running := true; running; {
		running = clock.Poll(ctx, watchEvery)
		// A failure is left to the node's logs to report, which share the disk.
		if list := g.encode(running && g.cfg.OverMemory()); !bytes.Equal(list, saved) && save(dir, list) == nil {
			saved = list
		}
	}
}

// encode returns nil if the list is empty.
func (g *Guard) encode(overMemory bool) []byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	deaths := maps.Clone(g.deaths)
	for key, w := range g.waitable {
		if overMemory {
			d := g.nextDeath(w, "a node that was over its memory died during it")
			d.Until = d.Until.Truncate(time.Minute) // This spares the disk a new list at every look.
			deaths[key] = d
		}
	}
	var list []byte
	for _, key := range slices.Sorted(maps.Keys(deaths)) {
		line, _ := json.Marshal(deaths[key]) // A line that cannot be encoded is left empty.
		list = append(append(list, line...), '\n')
	}
	return list
}

func load(dir string) (deaths []death, _ error) {
	list, err := os.ReadFile(filepath.Join(dir, deathsFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for line := range bytes.Lines(list) {
		// A damaged line costs one more crash at worst.
		if d := (death{}); json.Unmarshal(line, &d) == nil && d.Times > 0 {
			deaths = append(deaths, d)
		}
	}
	return deaths, err
}

// save does not sync. The list has to outlast the process, and a power cut may take it.
func save(dir string, list []byte) error {
	path := filepath.Join(dir, deathsFile)
	if len(list) == 0 {
		return os.RemoveAll(path)
	}
	if err := os.WriteFile(path+".new", list, 0o644); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}
