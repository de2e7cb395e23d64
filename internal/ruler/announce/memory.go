package announce

import (
	"cmp"
	"time"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
)

// loggedLifetime is that of an alert which is in a log, and so is sure to be resolved. It is as long as a rule's.
const loggedLifetime = 6 * time.Hour

// KindLabel has the name of a notice that is sent under a rule's alertname.
const KindLabel = "tidemark_notice"

// A Replica is this node's copy of a partition.
type Replica interface {
	ID() model.Partition
	Status() multiraft.Status
	Rules() *rulestate.State
	ProposeRules(entry []byte, done func(result any, err error))
}

// KeepInLogs has an Announcer keep its alerts, which all have the given name, in the logs of their partitions whenever those work.
func KeepInLogs[R Replica](a *Announcer, name string, replicas func() []R) {
	a.name = name
	a.replicas = func() (all []Replica) {
		for _, r := range replicas() {
			all = append(all, r)
		}
		return all
	}
}

// A memory is what this node's replicas have of an Announcer's alerts in one round.
type memory struct {
	alerts map[key]notify.Alert
	// led has the partitions that this node leads, and ledIn those of them that have each alert.
	led   map[model.Partition]Replica
	ledIn map[key][]model.Partition
}

func (a *Announcer) recall() memory {
	m := memory{alerts: map[key]notify.Alert{}, led: map[model.Partition]Replica{}, ledIn: map[key][]model.Partition{}}
	if a.replicas == nil {
		return m
	}
	for _, r := range a.replicas() {
		if r.Status().Leading {
			m.led[r.ID()] = r
		}
		for _, kept := range r.Rules().Announcements() {
			if cmp.Or(string(kept.Labels.Get(KindLabel)), string(kept.Labels.Get("alertname"))) != a.name {
				continue
			}
			k := key{kept.Tenant, string(kept.Labels)}
			m.alerts[k] = notify.Announced(kept)
			if m.led[r.ID()] != nil {
				m.ledIn[k] = append(m.ledIn[k], r.ID())
			}
		}
	}
	return m
}

// remember proposes to keep the alerts that fire, and to forget those that are resolved. What fails is proposed again in a later round.
func (a *Announcer) remember(m memory, fires map[key]bool) {
	entries := map[model.Partition][]byte{}
	for k, s := range a.spells {
		op := rulestate.Announce{Announcement: s.Alert.Announcement(k.tenant), Over: s.resolved}
		if s.resolved {
			for _, p := range m.ledIn[k] {
				entries[p] = rulestate.Append(entries[p], op)
			}
		} else if fires[k] && !s.logged && m.led[s.Partition] != nil {
			entries[s.Partition] = rulestate.Append(entries[s.Partition], op)
		}
	}
	for p, entry := range entries {
		go m.led[p].ProposeRules(entry, func(any, error) {}) // No alert waits for a log.
	}
}
