package conntrack

import (
	"context"
	"slices"
	"sync"
	"time"
)

// A sender that never gets the answer to a stored write waits, backs off and sends it again, with its newer points
// behind it. The kernel knows of two ways in which an answer is lost: it goes unacknowledged however often it is sent, or
// the client closes the connection before it has it.
//
// A reset shows nothing. Load balancers reset a connection as soon as they have the answer, before acknowledging it.

const (
	// answerPatience is how long after a write the kernel is asked about its answer.
	answerPatience = 2 * time.Second
	// hopelessTimeouts is how many retransmissions in a row are more than the ordinary loss of packets.
	hopelessTimeouts = 3
	// tlsAlertBytes is the size of the longest record with which TLS closes. No request is as short.
	tlsAlertBytes = 31
)

// answers are those of a connection's that are not known to have arrived, the oldest first.
type answers struct {
	mu   sync.Mutex
	open []answer
}

type answer struct {
	due  time.Duration // by the Listener's time
	lost func()
}

// IfAnswerIsLost has lost called once if the answer to the request whose context this is turns out not to reach its
// client. lost must not wait.
func IfAnswerIsLost(ctx context.Context, lost func()) {
	if c, ok := ctx.Value(key{}).(*conn); ok {
		c.answers.mu.Lock()
		defer c.answers.mu.Unlock()
		c.answers.open = append(c.answers.open, answer{c.listener.now(), lost})
	}
}

// settle forgets the answers that were due by a time.
func (a *answers) settle(by time.Duration, areLost bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.open = slices.DeleteFunc(a.open, func(one answer) bool {
		if one.due <= by && areLost {
			one.lost()
		}
		return one.due <= by
	})
}

func (a *answers) anyDueBy(by time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.open) > 0 && a.open[0].due <= by
}

// reviewAnswers settles the answers that have had time to arrive, unless the kernel has only begun to repeat them.
func (c *conn) reviewAnswers(now time.Duration) {
	sentBy := min(now-answerPatience, time.Duration(c.since.Load()))
	if !c.answers.anyDueBy(sentBy) {
		return
	}
	timeouts := 0
	c.control(func(fd int32) { timeouts = timeoutsInARow(fd) })
	if timeouts == 0 || timeouts >= hopelessTimeouts {
		c.answers.settle(sentBy, timeouts > 0)
	}
}

// noteFarewell takes the size of a read. If the client has closed the connection, that acknowledged all that it had got.
// With HTTP/2, what it lacks need not be an answer.
func (c *conn) noteFarewell(read int) {
	if (read > 0 && !(c.secure && read <= tlsAlertBytes)) || c.isMultiplexed() {
		return
	}
	lacking := false
	c.control(func(fd int32) { lacking = hasUnacknowledged(fd) })
	if lacking {
		c.answers.settle(c.listener.now(), true)
	}
}
