package verify

import (
	"errors"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/harborlight/tidemark/lab/verify/check"
	"github.com/harborlight/tidemark/lab/verify/record"
)

// recorderQueue is how many events may wait for the checker. Beyond it, clients wait.
const recorderQueue = 1 << 16

// A recorder puts the clients' events in one order, writes them down, and checks them as they come.
type recorder struct {
	start  time.Time
	events chan record.Event
	closed chan struct{}
	done   chan error

	mu      sync.Mutex
	checker *check.Checker
}

func newRecorder(file io.Writer, begin record.Begin, log *slog.Logger) (*recorder, error) {
	out, err := record.NewWriter(file)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	r := &recorder{
		start:   now.Add(time.UnixMilli(begin.World.Start).Sub(now)), // keeps the monotonic reading
		events:  make(chan record.Event, recorderQueue),
		closed:  make(chan struct{}),
		done:    make(chan error, 1),
		checker: check.New(begin),
	}
	r.Note(record.Event{Begin: &begin})
	go func() { r.done <- r.run(out, log) }()
	return r, nil
}

func (r *recorder) Now() time.Duration { return time.Since(r.start) }

func (r *recorder) Note(e record.Event) {
	e.At = r.Now()
	select {
	case r.events <- e:
	case <-r.closed:
	}
}

func (r *recorder) run(out *record.Writer, log *slog.Logger) (err error) {
	for {
		e := <-r.events
		if e == (record.Event{}) {
			close(r.closed)
			return errors.Join(err, out.Close())
		}
		if err == nil {
			err = out.Write(e)
		}
		r.mu.Lock()
		for _, v := range r.checker.Observe(e) {
			log.Error("BROKEN: " + v.String())
		}
		r.mu.Unlock()
	}
}

// close waits for the checker to get through all that was noted.
func (r *recorder) close() (check.Report, error) {
	r.events <- record.Event{}
	err := <-r.done
	return r.report(), err
}

func (r *recorder) report() check.Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checker.Report()
}

func (r *recorder) caughtUp() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checker.CaughtUp()
}

// Recheck judges a record again. If the record breaks off, it reports on the part before, with the error.
func Recheck(file io.Reader) (check.Report, error) {
	var checker *check.Checker
	for e, err := range record.Events(file) {
		switch {
		case err != nil && checker == nil:
			return check.Report{}, err
		case err != nil:
			return checker.Report(), err
		case checker == nil:
			checker = check.New(*e.Begin)
		default:
			checker.Observe(e)
		}
	}
	return checker.Report(), nil
}
