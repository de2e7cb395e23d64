// Package announce raises, repeats and resolves the alerts that Tidemark sends about itself.
//
// They are not in a rule's state, because they must be sent when rules cannot run. Each follows instead from what a
// partition's replicas know. Every replica remembers the alert, so whichever leads when it ends can resolve it.
// The partition's log keeps it too when it can, for the case that they all restart.
//
// Invariants:
//   - An alert is resolved only by a node that can see that it is over, and that node tries until it is taken.
//   - A destination that does not answer holds up no other.
//   - A later tenant of a name hears nothing of an earlier one's alerts. Those are resolved only where they were sent.
//   - An alert that no node repeats fires for its lifetime. That ends one which no log has, and all its nodes have forgotten.
package announce

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// Every is how often Announce is to be called.
	Every       = 5 * time.Second
	repeatEvery = 20 * time.Second
	// usualLifetime outlasts most outages, and is under Alertmanager's usual repeat_interval, so a forgotten alert pages nobody again.
	usualLifetime = time.Hour
)

// A Notice is an alert that fires as far as this node knows.
type Notice struct {
	Tenant string
	// FoundFor is the tenant as it was when the alert was found, unless that was just now.
	FoundFor *tenant.Tenant
	// Alert needs no EndsAt, and keeps the StartsAt and the external labels that it first had.
	Alert notify.Alert
	// Partition is the one whose log keeps the alert. The caller may find the Role by it.
	Partition model.Partition
	// Lifetime, if set, replaces the usual one.
	Lifetime time.Duration
}

// A Role is what this node can do about an alert just now.
type Role int

const (
	// A Blind node cannot tell whether the alert still fires.
	Blind Role = iota
	// A Witness can, but leaves it to another node to say so.
	Witness
	// A Speaker sends the alert.
	Speaker
)

// RoleOfReplica returns the role of a node for an alert that a partition's leader sends.
func RoleOfReplica(leading bool) Role {
	if leading {
		return Speaker
	}
	return Witness
}

// An Announcer sends one kind of alert. It is not safe for concurrent use.
type Announcer struct {
	notifier *notify.Client
	clock    clock.Clock
	role     func(Notice) Role
	spells   map[key]*spell
	// name and replicas are set by KeepInLogs.
	name     string
	replicas func() []Replica
}

type key struct{ tenant, labels string }

// A spell is one period for which an alert fires.
type spell struct {
	Notice
	// endedAt is 0 until this node first tries to resolve it.
	endedAt int64
	// seenAt is when it was last known to fire.
	seenAt time.Duration
	// deliveries are by destination.
	deliveries map[string]*delivery
	// owed says that this node has spoken of it, and so must resolve it even as a Witness. Its word may have come after the leader's.
	owed, resolved bool
	// generation is its tenant's, and destinations are those that this had when it was last seen. orphaned says that it has been deleted since.
	generation   uint64
	destinations []string
	orphaned     bool
	// logged says that one of this node's replicas has it.
	logged bool
}

// New returns an Announcer that asks role about each alert whenever it is called.
func New(notifier *notify.Client, c clock.Clock, role func(Notice) Role) *Announcer {
	return &Announcer{notifier: notifier, clock: c, role: role, spells: map[key]*spell{}}
}

// Announce takes all the alerts that fire now. It sends those that are due, and resolves those that it was given before.
func (a *Announcer) Announce(ctx context.Context, now int64, firing []Notice) {
	mono := a.clock.Mono()
	memory := a.recall()
	for k, partitions := range memory.ledIn {
		if a.spells[k] == nil {
			n := Notice{Tenant: k.tenant, Alert: memory.alerts[k], Partition: partitions[0]}
			generation, _ := a.notifier.Generation(k.tenant)
			a.spells[k] = &spell{Notice: n, generation: generation, seenAt: mono, deliveries: map[string]*delivery{}}
		}
	}
	fires := map[key]bool{}
	for _, n := range firing {
		generation, exists := a.notifier.Generation(n.Tenant)
		if !exists || (n.FoundFor != nil && n.FoundFor.Generation != generation) {
			continue
		}
		k := key{n.Tenant, string(n.Alert.Labels)}
		fires[k] = true
		s := a.spells[k]
		if s == nil || s.endedAt != 0 || s.generation != generation || s.orphaned {
			first, kept := memory.alerts[k]
			if !kept || s != nil {
				first = a.notifier.Stamped(n.Tenant, n.Alert)
			}
			s = &spell{Notice: Notice{Alert: first}, generation: generation, deliveries: map[string]*delivery{}}
			a.spells[k] = s
		}
		n.Alert = n.Alert.Continuing(s.Alert)
		s.Notice = n
		s.seenAt = mono
	}
	due := map[string][]*spell{}
	for k, s := range a.spells {
		_, s.logged = memory.alerts[k]
		role := a.role(s.Notice)
		a.follow(s)
		s.owed = role == Speaker || (s.owed && (role != Blind || s.orphaned))
		switch {
		case s.resolved || mono-s.seenAt > s.lifetime():
			delete(a.spells, k)
		case fires[k] && role == Speaker && !s.orphaned:
			due[k.tenant] = append(due[k.tenant], s)
		case !fires[k] && s.owed:
			s.endedAt = cmp.Or(s.endedAt, max(now-Every.Milliseconds(), s.Alert.StartsAt+1))
			due[k.tenant] = append(due[k.tenant], s)
		}
	}
	a.send(ctx, now, mono, due)
	a.remember(memory, fires)
}

// follow keeps a spell's destinations up to date. Those of a deleted tenant stay as they were, but for its pager, which is gone.
func (a *Announcer) follow(s *spell) {
	destinations := a.notifier.Destinations(s.Tenant)
	if s.Alert.AboutOutage {
		destinations = a.notifier.OutageDestinations(s.Tenant)
	}
	// The generation is read last, so that it covers the destinations.
	if generation, exists := a.notifier.Generation(s.Tenant); exists && generation == s.generation && !s.orphaned {
		s.destinations = slices.Compact(slices.Sorted(slices.Values(destinations)))
		return
	}
	s.orphaned, s.destinations = true, slices.DeleteFunc(s.destinations, notify.IsPager)
}

func (s *spell) lifetime() time.Duration {
	if s.logged {
		return cmp.Or(s.Lifetime, loggedLifetime)
	}
	return cmp.Or(s.Lifetime, usualLifetime)
}
