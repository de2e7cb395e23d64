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

// tapeQueue is how many events may wait for the checker. Beyond it, clients wait.
const tapeQueue = 1 << 16

// tape puts the clients' events in one order, writes them down, and checks them as they come.
type tape struct {
	start  time.Time
	events chan record.Event
	closed chan struct{}
	done   chan error

	mu      sync.Mutex
	checker *check.Checker
}

func newTape(file io.Writer, begin record.Begin, log *slog.Logger) (*tape, error) {
	out, err := record.NewWriter(file)
	if err != nil {
		return nil, err
	}
	now := time.Now()
	t := &tape{
		start:   now.Add(time.UnixMilli(begin.World.Start).Sub(now)), // keeps the monotonic reading
		events:  make(chan record.Event, tapeQueue),
		closed:  make(chan struct{}),
		done:    make(chan error, 1),
		checker: check.New(begin),
	}
	t.Note(record.Event{Begin: &begin})
	go func() { t.done <- t.run(out, log) }()
	return t, nil
}

func (t *tape) Now() time.Duration { return time.Since(t.start) }

func (t *tape) Note(e record.Event) {
	e.At = t.Now()
	select {
	case t.events <- e:
	case <-t.closed:
	}
}

func (t *tape) run(out *record.Writer, log *slog.Logger) (err error) {
	for {
		e := <-t.events
		if e == (record.Event{}) {
			close(t.closed)
			return errors.Join(err, out.Close())
		}
		if err == nil {
			err = out.Write(e)
		}
		t.mu.Lock()
		for _, v := range t.checker.Observe(e) {
			log.Error("BROKEN: " + v.String())
		}
		t.mu.Unlock()
	}
}

// close waits for the checker to get through all that was noted.
func (t *tape) close() (check.Report, error) {
	t.events <- record.Event{}
	err := <-t.done
	return t.report(), err
}

func (t *tape) report() check.Report {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checker.Report()
}

func (t *tape) caughtUp() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.checker.CaughtUp()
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
