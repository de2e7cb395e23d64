package watermark

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/harborlight/tidemark/internal/knownbug"
)

// A sender is within its retry horizon of 90 s when it waits for a minute after a node's short absence.
func TestASenderWithALongFirstBackoffIsAwaitedAfterAShortAbsence(t *testing.T) {
	if knownbug.Open(t, "F13", "given up within the horizon") {
		return
	}
	for name, story := range map[string][]string{
		"a known sender, after a clean stop": {"roam 1 1 20", "goodbye 1", "wait 3", "start 1", "wait 5", "roam 2 1 19", "wait 50"},
		"a new sender, after a crash":        {"start 1", "wait 58"},
	} {
		s := newScenario(t)
		s.playAll(story...)
		assert.Negative(t, relative(s.state.Outlook(s.terms).Unseen), "%s: given up within the horizon", name)
	}
}

// Each try of a request from 0 s meets the restart of another node, and so leaves no record.
func TestASenderThatMeetsANewFailureAtEveryTryIsAwaited(t *testing.T) {
	if knownbug.Open(t, "F14", "given up while failures go on") {
		return
	}
	s := newScenario(t)
	s.playAll("start 1", "wait 60", "start 2", "wait 60", "start 3", "wait 60", "start 1", "wait 60", "start 2", "wait 60")
	assert.Negative(t, relative(s.state.MarkFor(s.terms)), "given up while failures go on")
}
