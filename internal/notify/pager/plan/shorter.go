package plan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/partition/pagerstate"
)

const (
	// shortenAfter failures in a row, which take half a minute, a notification is no longer sent only in full.
	shortenAfter = 5
	// maxParts is enough tries to set one alert apart from 128.
	maxParts = 14
	// standInName is the name of a stand-in for alerts that have several names.
	standInName = "TidemarkNotificationRefused"
)

// ErrRefused is matched by the error of an attempt that may have failed for what was in its message.
var ErrRefused = errors.New("the receiver refused the notification")

// SendShorter is for a notification that has just failed with err. If the receiver keeps refusing it, one alert or their
// number may be the cause, and would keep the whole group from paging for good. So it is sent without annotations, or else
// one alert stands in for all. The new alerts then follow in halves, so that each is named if it can be.
//
// It reports whether the receiver has been told. A receiver that refuses everything is sent two messages.
// pause waits for at least so long, before a part is tried again. It returns false if that is to be left to a later flush.
func (n *Notification) SendShorter(err error, send func(*Notification) error, pause func(time.Duration) bool) bool {
	if n.Attempts() < shortenAfter || !errors.Is(err, ErrRefused) {
		return false
	}
	// A receiver that limits its rate would turn away the same message in each attempt, since they follow each other at once.
	sendPatiently := func(part *Notification) error {
		for wait := firstRetry; ; wait = min(2*wait, lastRetry) {
			if err := send(part); err == nil || errors.Is(err, ErrRefused) || !pause(wait) {
				return err
			}
			part.tries++
		}
	}
	firing := withoutAnnotations(n.Firing)
	if err := sendPatiently(n.with(firing, withoutAnnotations(n.Resolved))); !errors.Is(err, ErrRefused) {
		return err == nil
	}
	if sendPatiently(n.standIn()) != nil {
		return false
	}
	told := toldOf(n.before)
	news := slices.DeleteFunc(firing, func(a *Alert) bool { return told[a.id] })
	queue := [][]*Alert{news}
	if len(news) == len(n.Firing)+len(n.Resolved) {
		queue = halves(news) // They have just been refused together.
	}
	for i := 0; i < min(len(queue), maxParts) && len(news) > 0; i++ {
		if err := sendPatiently(n.with(queue[i], nil)); errors.Is(err, ErrRefused) {
			queue = append(queue, halves(queue[i])...)
		} else if err != nil {
			return n.leaveUntold(slices.Concat(queue[i:]...))
		}
	}
	return true
}

// leaveUntold has the next flush take some alerts for new. It reports whether the receiver knows of any other.
func (n *Notification) leaveUntold(alerts []*Alert) bool {
	untold := map[uint64]bool{}
	for _, a := range alerts {
		untold[a.id] = true
	}
	n.after.Firing = slices.DeleteFunc(n.after.Firing, func(id uint64) bool { return untold[id] })
	return len(n.after.Firing) > 0
}

// halves returns nothing for a single alert.
func halves(alerts []*Alert) [][]*Alert {
	if half := len(alerts) / 2; half > 0 {
		return [][]*Alert{alerts[:half], alerts[half:]}
	}
	return nil
}

func (n *Notification) with(firing, resolved []*Alert) *Notification {
	other := *n
	other.Firing = firing
	other.Resolved = resolved
	return &other
}

func withoutAnnotations(alerts []*Alert) (bare []*Alert) {
	note := model.FromStrings("summary", "The receiver refused this alert with its annotations. Tidemark's list of alerts has them.")
	for _, a := range alerts {
		bare = append(bare, a.restated(a.Labels, note))
	}
	return bare
}

// standIn has the labels that all the alerts share, since templates may choose a channel or a severity by them.
// It fires if any of them does, so it closes no incident early.
func (n *Notification) standIn() *Notification {
	all := slices.Concat(n.Firing, n.Resolved)
	summary := fmt.Sprintf("The receiver refused a notification of %d firing and %d resolved alerts. Tidemark's list of alerts has those that fire.",
		len(n.Firing), len(n.Resolved))
	one := []*Alert{all[0].restated(standInLabels(all), model.FromStrings("summary", summary))}
	if len(n.Firing) == 0 {
		return n.with(nil, one)
	}
	return n.with(one, nil)
}

// Abridged returns the notification with its first alerts, of which it must have more than most. One more alert
// counts the others. It has only what all share, so the common labels and annotations stay those of the whole group.
func (n *Notification) Abridged(most int) *Notification {
	all := slices.Concat(n.Firing, n.Resolved)
	annotations := shared(all, (*Alert).GetAnnotations)
	annotations["omitted"] = fmt.Sprintf("This stands for %d more alerts. In all, %d fire and %d have resolved.",
		len(all)-most, len(n.Firing), len(n.Resolved))
	all[most] = all[most].restated(standInLabels(all), model.FromPrometheus(labels.FromMap(annotations)))
	firing := min(len(n.Firing), most+1)
	return n.with(all[:firing], all[firing:most+1])
}

func standInLabels(alerts []*Alert) model.Labels {
	common := shared(alerts, (*Alert).GetLabels)
	common["alertname"] = cmp.Or(common["alertname"], standInName)
	return model.FromPrometheus(labels.FromMap(common))
}

// shared returns the labels, or the annotations, that all the alerts have.
func shared(alerts []*Alert, of func(*Alert) []byte) map[string]string {
	common := map[string]string{}
	for name, value := range model.Labels(of(alerts[0])).All() {
		differs := func(a *Alert) bool { return !bytes.Equal(model.Labels(of(a)).Get(string(name)), value) }
		if !slices.ContainsFunc(alerts, differs) {
			common[string(name)] = string(value)
		}
	}
	return common
}

func (a *Alert) restated(labels, annotations model.Labels) *Alert {
	other := *a
	other.Alert = &pagerstate.Alert{Labels: labels, Annotations: annotations, StartsAt: a.StartsAt, EndsAt: a.EndsAt}
	return &other
}
