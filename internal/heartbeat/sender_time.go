package heartbeat

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file is the Sender's part in keeping the node's time.

// Ago is that of the node's time.
func (s *Sender) Ago(age time.Duration) int64 { return s.cfg.Time.Ago(age) }

// CheckRejection is called before points or exemplars are rejected for being too old, or else too new. It returns why
// their sender should try again, if the intake's time is in doubt.
func (s *Sender) CheckRejection(tooNew bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.skew != 0:
		return s.outvoted()
	case !s.inTouch:
		return ErrUncompared
	case tooNew && s.cfg.Time.Now().Before(s.cfg.NotBefore):
		return errBeforeRelease
	case tooNew && s.cfg.Time.Doubt() == nil && s.cfg.Time.wasLater():
		return errWasLater
	}
	return *s.cfg.Time.doubt.Load()
}

// NoteSenderAhead reports a request that is too far ahead to be stored. Otherwise a node that starts with an old date
// would seem to have no senders, and would set its partitions' clocks back.
func (s *Sender) NoteSenderAhead() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.time.ahead++
}

// CheckDating is called before points that came without a timestamp are stored under the intake's time. It
// returns why their sender should try again, if that time may be far too early.
func (s *Sender) CheckDating() error {
	if err := s.cfg.Time.Doubt(); errors.Is(err, errSetBack) {
		return err
	}
	if s.cfg.Time.Now().Before(s.cfg.NotBefore) {
		return errBeforeRelease
	}
	return nil
}

// publishTime passes the intake's time on to the rest of the node.
func (s *Sender) publishTime() {
	var steppedAt int64
	if s.time.step != 0 {
		steppedAt = s.time.steppedAt
	}
	s.cfg.Time.own.Store(s.time.offset)
	s.cfg.Time.steppedAt.Store(steppedAt)
}

func (s *Sender) outvoted() error {
	return fmt.Errorf("this intake is out of service: its clock is off by %s; set it right", (time.Duration(s.skew) * time.Millisecond).Round(time.Second))
}

// testify adds to the messages what the senders say of the time.
func (s *Sender) testify(messages map[rpc.NodeID]*message, senders testimony) {
	for _, m := range messages {
		m.senders = senders
	}
	if len(messages) == 1 && messages[s.cfg.Network.Self()] != nil {
		s.cfg.Time.answered.Store(true) // There is nobody else to ask.
	}
}

func (s *Sender) isSeconded(mono int64) bool {
	for _, node := range s.peers {
		if s.time.isSeconded(node.confirmedAhead, mono) {
			return true
		}
	}
	return false
}

// checkSkew takes the intake out of service if half of the nodes ignore its heartbeats. A node does so
// only on evidence, whereas one that accepts them may merely be unable to tell.
func (s *Sender) checkSkew() {
	var skew int64
	var outvoting, disputing []int64 // the skews that other nodes report
	voters, against := 0, 0
	for _, id := range slices.Sorted(maps.Keys(s.peers)) { // Their skews differ a little, and a replay must pick the same.
		node := s.peers[id]
		if node.answered < s.last-unheardTimeout {
			delete(s.peers, id)
			continue
		}
		voters++
		if node.skew != 0 {
			against++
			skew = node.skew
		}
		switch {
		case id == s.cfg.Network.Self():
		case node.skew != 0:
			outvoting = append(outvoting, node.skew)
		case node.disputedSkew != 0:
			disputing = append(disputing, node.disputedSkew)
		}
	}
	if 2*against < voters {
		skew = 0
	}
	if skew != 0 && s.skew == 0 {
		s.cfg.Logger.Error("this intake's clock disagrees with the cluster's; it takes no writes until the clock is set right", "ahead", time.Duration(skew)*time.Millisecond)
	}
	s.skew = skew

	// This node's own word is left out here, or an objection would keep itself up.
	var o *objection
	if all := append(outvoting, disputing...); len(all) > 0 && 2*len(all) >= voters {
		o = &objection{offset: s.time.offset - all[0], outvotes: len(outvoting) > 0}
	}
	s.cfg.Time.objection.Store(o)
}
