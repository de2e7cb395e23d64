package heartbeat

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/harborlight/tidemark/internal/rpc"
)

// This file is the Sender's part in keeping the node's time.

// Earliest is that of the node's time.
func (s *Sender) Earliest() time.Time { return s.cfg.Time.Earliest() }

// CheckRejection is called before points are rejected for being too old, or else too new. It returns nil if the
// intake's time is sure enough for that, and otherwise why their sender should try again.
func (s *Sender) CheckRejection(tooNew bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.doubtOfRejection(tooNew, tooNew && s.time.voteTooNew(s.mono()))
}

// CheckEarlyExemplars is CheckRejection for exemplars that are too new. They have no vote on the time, or wrong ones would keep up the doubt
// for which they are refused.
func (s *Sender) CheckEarlyExemplars() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.doubtOfRejection(true, s.time.allAhead(s.mono()))
}

func (s *Sender) doubtOfRejection(tooNew, allAhead bool) error {
	unvouched := s.cfg.Time.unvouched.Load() || (len(s.peers) == 1 && s.peers[s.cfg.Network.Self()] != nil)
	switch t := s.cfg.Time; {
	case s.skew != 0:
		return s.outvoted()
	case !s.inTouch:
		return ErrUncompared
	case tooNew && t.proven.Load()-t.offset() > maxLeap:
		return errRanLater
	case tooNew && t.Now().Before(s.cfg.NotBefore):
		return errBeforeRelease
	case allAhead && unvouched:
		return errAllAhead
	case tooNew && unvouched && t.restarted && s.time.isOutrun():
		return cmp.Or(*t.doubt.Load(), errMayHaveStood)
	}
	return *s.cfg.Time.doubt.Load()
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
	for id, node := range s.peers {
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
