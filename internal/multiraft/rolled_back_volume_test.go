package multiraft_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/knownbug"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
)

func TestAVolumeSavedAsANodeLeftDoesNotForkTheLog(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "L19", "the two went on") {
		return
	}
	bubble.Test(t, func(t *testing.T) {
		h := rollback{lagging: []rpc.NodeID{1}, restored: 2, knowing: []rpc.NodeID{3}, leaves: "power", load: 20 * time.Millisecond}
		require.NotEqual(t, "forked", h.play(t, newCluster(t)), "the two went on")
	})
}

// keepNotes has each node note its progress whenever it has left a peer behind, in a store that takes two seconds to read.
func (c *cluster) keepNotes() {
	var notes, askedAt sync.Map
	c.evidence = func(id rpc.NodeID, syncSeq uint64) multiraft.Evidence {
		first, _ := askedAt.LoadOrStore([2]uint64{uint64(id), syncSeq}, time.Now())
		noted, _ := notes.LoadOrStore(id, uint64(0))
		if syncSeq > 0 && (time.Since(first.(time.Time)) < 2*time.Second || noted.(uint64) > syncSeq) {
			return multiraft.Suspect
		}
		return multiraft.Unproven
	}
	go func() {
		for clock.Sleep(c.t.Context(), 200*time.Millisecond) {
			c.mu.Lock()
			for id, n := range c.nodes {
				if check := n.DiskCheck(); check.Passed && check.LeftBehind > 0 {
					notes.Store(id, n.SyncSeq())
				}
			}
			c.mu.Unlock()
		}
	}()
}

func TestANoteElsewhereKeepsAVolumeFromForkingTheLogWheneverItWasSaved(t *testing.T) {
	h := rollback{lagging: []rpc.NodeID{1}, restored: 2, knowing: []rpc.NodeID{3}}
	for _, h.leaves = range []string{"power", "deaf"} {
		for _, h.load = range []time.Duration{0, 20 * time.Millisecond} {
			for h.snapshot = -time.Second; h.snapshot <= 3*time.Second; h.snapshot += 500 * time.Millisecond {
				t.Run(fmt.Sprint(h), func(t *testing.T) {
					h := h
					scenario(t, func(t *testing.T, c *cluster) {
						c.keepNotes()
						require.NotEqual(t, "forked", h.play(t, c))
					})
				})
			}
		}
	}
}

func TestPlainCrashesNeedNoOperatorBesideANote(t *testing.T) {
	for name, history := range plainCrashes {
		for _, load := range []time.Duration{0, 20 * time.Millisecond} {
			t.Run(fmt.Sprint(name, " ", load), func(t *testing.T) {
				scenario(t, func(t *testing.T, c *cluster) {
					c.keepNotes()
					require.True(t, goesOn(t, c, load, 0, history))
				})
			})
		}
	}
}
