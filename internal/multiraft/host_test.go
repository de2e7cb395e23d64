package multiraft_test

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/multiraft"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// scenario runs on a bubble's clock, so the durations that it checks are exact.
func scenario(t *testing.T, run func(t *testing.T, c *cluster)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) { run(t, newCluster(t)) })
}

func (c *cluster) withShortMemory() *cluster {
	c.limits.SnapshotInterval, c.limits.Retention = 5*time.Second, time.Second
	return c
}

func TestProposalsAreAppliedEverywhereAndAnswered(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(2, 1, 2, 3)
		result, err := c.nodes[1].propose(0, "a")
		require.NoError(t, err)
		require.Equal(t, 1, result)
		_, err = c.nodes[2].propose(0, "b")
		require.Equal(t, &multiraft.NotLeader{Leader: 1}, err)
		_, err = c.nodes[1].propose(0, "")
		require.ErrorIs(t, err, multiraft.ErrEntrySize)

		_, err = c.nodes[3].Barrier(t.Context(), 0)
		require.NoError(t, err)
		for id := range c.nodes {
			require.Equal(t, []string{"a"}, c.read(0, id))
			require.Empty(t, c.read(1, id))
		}
	})
}

func TestAProposalWaitsForOthersUnlessItIsToldNotTo(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		leader := c.bootstrapped(1, 1, 2, 3).leader(0)
		c.write(0, "first")
		took := func(then func()) time.Duration {
			began, done := time.Now(), make(chan error)
			leader.Propose(0, []byte("entry"), func(_ any, err error) { go func() { done <- err }() })
			then()
			require.NoError(t, <-done)
			return time.Since(began)
		}
		atOnce := took(func() { leader.Linger(0) })
		require.Equal(t, atOnce+multiraft.MaxLinger, took(func() {}))
		require.Equal(t, atOnce+3*time.Millisecond, took(func() { leader.Linger(3 * time.Millisecond) }))
		require.Equal(t, atOnce+multiraft.MaxLinger, took(func() { leader.Linger(time.Second) }))
	})
}

func TestAcknowledgedEntriesSurviveAPowerCutOfAllNodes(t *testing.T) {
	for name, voters := range map[string][]rpc.NodeID{"one node": {1}, "three nodes": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.withShortMemory().bootstrapped(1, voters...)
				c.write(0, words("snapshoted", 100)...)
				time.Sleep(20 * time.Second)
				c.write(0, words("logged", 100)...)
				disks := map[rpc.NodeID]*vfstest.Memory{}
				for _, id := range voters {
					disks[id] = c.crash(id)
				}
				for id, memory := range disks {
					require.NoError(t, c.start(id, memory).Bootstrap(0, voters))
				}
				require.Equal(t, append(words("snapshoted", 100), words("logged", 100)...), c.read(0, 1))
			})
		})
	}
}

func TestGroupsAreWritableSoonAfterTheirLeaderFails(t *testing.T) {
	faults := map[string]func(c *cluster){
		"crash":       func(c *cluster) { c.crash(1) },
		"deaf":        func(c *cluster) { c.cutLink(2, 1); c.cutLink(3, 1) },
		"mute":        func(c *cluster) { c.cutLink(1, 2); c.cutLink(1, 3) },
		"full disk":   func(c *cluster) { c.nodes[1].disk.Fill(time.Hour) },
		"disk stalls": func(c *cluster) { c.nodes[1].disk.Stall(time.Hour); c.write(0, "a") },
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				const groups = 16
				c.bootstrapped(groups, 1, 2, 3)
				time.Sleep(time.Second)
				fault(c)
				var took time.Duration
				for g := range multiraft.Group(groups) {
					took += c.eventually("another node leads", func() bool { return c.status(2, g).Leading || c.status(3, g).Leading })
					c.write(g, "b")
				}
				t.Log(took)
				require.Less(t, took, 3500*time.Millisecond)
			})
		})
	}
}

func TestAnAbsentReplicaCatchesUp(t *testing.T) {
	for name, absence := range map[string]time.Duration{"from the log": 0, "from a snapshot": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.withShortMemory().bootstrapped(1, 1, 2, 3)
				memory := c.crash(3)
				time.Sleep(time.Second)
				c.write(0, words("a", 1000)...)
				time.Sleep(absence)
				term := c.status(1, 0).Term
				c.start(3, memory)
				require.Equal(t, words("a", 1000), c.read(0, 3))
				time.Sleep(10 * time.Second)
				require.Equal(t, term, c.status(1, 0).Term, "the return disturbed the leader")
			})
		})
	}
}

func TestAStragglerCatchesUpWhenTheMajorityNeedsIt(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(1, 1, 2, 3)
		memory := c.crash(3)
		c.write(0, "a")
		time.Sleep(30 * time.Second)
		c.crash(2)
		c.start(3, memory)
		require.Equal(t, []string{"a"}, c.read(0, 3))
	})
}

// Each transfer keeps the files of the last, so it takes less time, until one ends before the log has moved on.
func TestAReplicaCatchesUpThoughTheLogTurnsOverDuringItsTransfer(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		// The log lasts five seconds, and the first transfer takes twenty.
		const entry, perSecond = 2 << 10, 20
		c.limits.WALBytes = 256 << 10
		c.limits.SegmentBytes = 16 << 10
		c.limits.MessageBytes = 4 << 10
		c.limits.SnapshotBytesPerSecond = 2 * entry * perSecond
		memory := c.bootstrapped(1, 1, 2, 3).crash(3)
		write := func() {
			c.leader(0).Propose(0, []byte(strings.Repeat("x", entry)), func(any, error) {})
			time.Sleep(time.Second / perSecond)
		}
		for range 40 * perSecond {
			write()
		}
		c.start(3, memory)
		for began := time.Now(); c.status(3, 0).Applied+perSecond < c.status(1, 0).Applied; write() {
			require.Less(t, time.Since(began), 2*time.Minute)
		}
	})
}

// A replica under repair hashes all of its files, to find out which it can keep.
func TestAReplicaIsRepairedThoughItTakesMinutesToReadItsOwnFiles(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(1, 1, 2, 3)
		c.write(0, "a")
		time.Sleep(time.Minute)
		follower := c.nodes[1+c.leader(0).id%3]
		follower.disk.SlowReads(2*time.Minute, time.Hour)
		c.write(0, "b")
		follower.Repair(0)
		time.Sleep(time.Second)
		require.False(t, c.status(follower.id, 0).Serving)
		time.Sleep(20 * time.Minute)
		require.True(t, c.status(follower.id, 0).Serving)
		require.Equal(t, []string{"a", "b"}, c.read(0, follower.id))
	})
}

func TestTheLogStaysBoundedWhileAReplicaIsAway(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.WALBytes, c.limits.SegmentBytes = 256<<10, 16<<10
		c.bootstrapped(2, 1, 2, 3).crash(3)
		for i := range 400 {
			c.write(multiraft.Group(i%2), strings.Repeat("x", 4<<10))
			time.Sleep(50 * time.Millisecond)
		}
		segments, err := c.nodes[1].memory.List("wal")
		require.NoError(t, err)
		require.LessOrEqual(t, len(segments), 16)
	})
}

func TestMachinesWithCostlySnapshotsGetALongerLog(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.WALBytes, c.limits.SegmentBytes = 256<<10, 16<<10
		c.bootstrapped(2, 1)
		segmentsIfEachWants := func(bytes int64) int {
			for _, machine := range c.nodes[1].lists.Range {
				machine.(*list).wanted.Store(bytes)
			}
			for i := range 400 {
				c.write(multiraft.Group(i%2), strings.Repeat("x", 4<<10))
				time.Sleep(50 * time.Millisecond)
			}
			segments, err := c.nodes[1].memory.List("wal")
			require.NoError(t, err)
			return len(segments)
		}
		require.InDelta(t, 32, segmentsIfEachWants(256<<10), 8)
		require.LessOrEqual(t, segmentsIfEachWants(200<<10), 32)
	})
}

func TestTheLargestMachineTakesItsSnapshotEarly(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.SnapshotInterval, c.limits.UnsavedBytes = 1000*time.Hour, 1000
		c.bootstrapped(2, 1)
		savedSoon := func() []bool {
			time.Sleep(time.Second)
			return []bool{c.status(1, 0).Bytes > 100, c.status(1, 1).Bytes > 100}
		}
		c.write(0, strings.Repeat("x", 300))
		c.write(1, strings.Repeat("x", 600))
		require.Equal(t, []bool{false, false}, savedSoon())
		c.write(0, strings.Repeat("x", 200))
		require.Equal(t, []bool{false, true}, savedSoon())
	})
}

func TestAGroupGrowsMovesAndShrinks(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1)
		for id := rpc.NodeID(2); id <= 5; id++ {
			c.start(id, vfstest.NewMemory())
		}
		var written []string
		for _, voters := range [][]rpc.NodeID{{1, 2, 3}, {4, 3, 5}, {2}, {1, 2, 5}} {
			c.setTargetVoters(0, voters...)
			c.eventually("the group has moved", func() bool {
				written = append(written, "a")
				for _, err := c.leader(0).propose(0, "a"); err != nil; _, err = c.leader(0).propose(0, "a") {
					require.ErrorAs(t, err, new(*multiraft.NotLeader), "a move must cost no proposal its answer")
				}
				s := c.status(voters[0], 0)
				return s.Leading && len(s.Learners) == 0 && slices.Equal(s.Voters, slices.Sorted(slices.Values(voters)))
			})
			time.Sleep(time.Second)
			for id, n := range c.nodes {
				if slices.Contains(voters, id) {
					require.Equal(t, written, c.read(0, id))
					continue
				}
				folders, _ := n.memory.List("groups")
				require.Empty(t, folders)
				require.Empty(t, n.Groups())
			}
		}
	})
}

func TestADeadVoterIsReplacedAndDeletesItsReplicaWhenItReturns(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		memory := c.crash(1)
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, 2, 3, 4)
		c.eventually("node 4 has taken its place", func() bool { return slices.Equal(c.status(4, 0).Voters, []rpc.NodeID{2, 3, 4}) })
		require.Equal(t, []string{"a"}, c.read(0, 4))

		old := c.start(1, memory)
		old.Drop(0)
		c.eventually("node 1 has let go", func() bool { return len(old.Groups()) == 0 })
		time.Sleep(time.Second)
		old = c.start(1, c.crash(1))
		require.NoError(t, old.Bootstrap(0, []rpc.NodeID{1, 2, 3}))
		time.Sleep(time.Second)
		require.Empty(t, old.Groups(), "a group must not be bootstrapped twice")
	})
}

func TestOutdatedNewsDropsNoVoter(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		for _, n := range c.nodes {
			n.Drop(0)
		}
		time.Sleep(time.Minute)
		require.Equal(t, []string{"a"}, c.read(0, 2))
	})
}

func TestAnOldOrEmptyDiskIsTurnedAway(t *testing.T) {
	for _, empty := range []bool{false, true} {
		t.Run(map[bool]string{false: "old", true: "empty"}[empty], func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3)
				old := c.nodes[2].memory.Crash(nil)
				if empty {
					old = vfstest.NewMemory()
				}
				c.write(0, "a")
				time.Sleep(2 * time.Second)
				c.crash(1)
				c.crash(2)
				c.start(3, c.crash(3))
				n := c.start(2, old)
				require.NoError(t, n.Bootstrap(0, []rpc.NodeID{1, 2, 3}))
				<-n.done
				require.ErrorIs(t, n.err, multiraft.ErrStaleDisk)
			})
		})
	}
}

func TestADiskFromWhenItWasTheOnlyVoterWaitsForThoseThatAreWantedNow(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1).write(0, "a")
		old := c.nodes[1].memory.Crash(nil)
		c.start(2, vfstest.NewMemory())
		c.start(3, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("the group has grown", func() bool { return len(c.status(2, 0).Voters) == 3 })
		c.write(0, "b")
		time.Sleep(2 * time.Second)
		c.crash(1)
		second, _ := c.crash(2), c.crash(3)

		n := c.start(1, old)
		c.setTargetVoters(0, 1, 2, 3)
		time.Sleep(time.Minute)
		require.False(t, c.status(1, 0).Serving || c.status(1, 0).Leading)
		c.start(2, second)
		<-n.done
		require.ErrorIs(t, n.err, multiraft.ErrStaleDisk)
	})
}

func TestAFullDiskRefusesAndRecovers(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		n := c.bootstrapped(1, 1).nodes[1]
		n.memory.SetFree(1 << 20)
		time.Sleep(2 * time.Second)
		_, err := n.propose(0, "refused")
		require.ErrorIs(t, err, multiraft.ErrDiskFull)
		n.memory.SetFree(1 << 30)
		time.Sleep(2 * time.Second)
		c.write(0, "a")

		n.disk.Fill(3 * time.Second)
		c.write(0, "waits")
		require.Equal(t, []string{"a", "waits"}, c.start(1, c.crash(1)).c.read(0, 1))
	})
}

func TestAnOnlyCopyOutlastsAShortageOfDescriptors(t *testing.T) {
	for _, lacks := range []string{"create wal", "sync wal", "open groups"} {
		t.Run(lacks, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.withShortMemory().bootstrapped(1, 1).write(0, "a")
				time.Sleep(30 * time.Second)
				short := func() {
					c.lacks.Store(&lacks)
					time.AfterFunc(3*time.Second, func() { c.lacks.Store(nil) })
				}
				short()
				want := append([]string{"a"}, words(strings.Repeat("x", 1000), 100)...)
				for _, entry := range want[1:] {
					// While the log can't be written, proposals are refused as on a full disk.
					c.eventually("the entry is taken", func() bool {
						_, err := c.nodes[1].propose(0, entry)
						require.True(t, err == nil || errors.Is(err, multiraft.ErrDiskFull), "%v", err)
						return err == nil
					})
				}
				time.Sleep(30 * time.Second)
				memory := c.crash(1)
				if lacks == "open groups" {
					short()
				}
				c.start(1, memory)
				require.Equal(t, want, c.read(0, 1))
			})
		})
	}
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		n := c.bootstrapped(1, 1).nodes[1]
		n.disk.FailSync(time.Hour)
		_, err := n.propose(0, "a")
		require.ErrorIs(t, err, multiraft.ErrUnknownOutcome)
		<-n.done
		require.ErrorIs(t, n.err, syscall.EIO)
		require.Empty(t, n.Positions([]multiraft.Group{0}))
	})
}

func TestWritesAfterAFailedSyncAndARestartSurviveAPowerCut(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		n := c.bootstrapped(1, 1).nodes[1]
		c.write(0, "a")
		time.Sleep(time.Second)
		n.memory.FailNextSync(syscall.EIO)
		_, _ = n.propose(0, "in doubt")
		<-n.done
		c.crash(1)
		c.start(1, n.memory) // The machine has stayed up, so its cache still has the batch.
		c.write(0, "b")
		want := c.read(0, 1)
		require.Subset(t, want, []string{"a", "b"})
		require.Equal(t, want, c.start(1, c.crash(1)).c.read(0, 1))
	})
}

func TestADamagedSnapshotIsCopiedAgain(t *testing.T) {
	for _, file := range []string{"groups/0/manifest", "groups/0/0/0-1"} {
		t.Run(file, func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.withShortMemory().bootstrapped(1, 1, 2, 3).write(0, "a")
				time.Sleep(30 * time.Second)
				memory := c.crash(1)
				require.NoError(t, memory.Corrupt(file, 0))
				c.start(1, memory)
				require.Equal(t, []string{"a"}, c.read(0, 1))
			})
		})
	}
}

func TestADamagedOnlyCopyIsReset(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.withShortMemory().bootstrapped(2, 1).write(0, "a")
		c.write(1, "kept")
		time.Sleep(30 * time.Second)
		memory := c.crash(1)
		require.NoError(t, memory.Corrupt("groups/0/manifest", 0))
		c.start(1, memory)
		time.Sleep(30 * time.Second)
		require.False(t, c.status(1, 0).Serving)

		memory = c.crash(1)
		require.NoError(t, multiraft.Revive(1, memory, multiraft.Revival{Restart: map[multiraft.Group][]byte{0: nil}}))
		c.start(1, memory.Crash(nil))
		c.write(0, "b")
		c.start(1, c.crash(1))
		require.Equal(t, [][]string{{"b"}, {"kept"}}, [][]string{c.read(0, 1), c.read(1, 1)})
	})
}

func TestALeaderUnderRepairTransfersLeadership(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		before, _ := c.nodes[1].lists.Load(multiraft.Group(0))
		c.nodes[1].Repair(0)
		c.eventually("the machine is replaced", func() bool { now, _ := c.nodes[1].lists.Load(multiraft.Group(0)); return now != before })
		require.Equal(t, []string{"a"}, c.read(0, 1))
	})
}

func TestASuspendedGroupAnswersNothingAndResumes(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(2, 1, 2, 3)
		for _, n := range c.nodes {
			n.Suspend(0, true)
		}
		time.Sleep(10 * time.Second)
		_, err := c.nodes[1].propose(0, "a")
		require.ErrorAs(t, err, new(*multiraft.NotLeader))
		require.Len(t, c.nodes[1].Positions([]multiraft.Group{0, 1}), 1)
		c.write(1, "a")
		for _, n := range c.nodes {
			n.Suspend(0, false)
		}
		c.write(0, "b")
	})
}

func TestResignLeavesNoGroupWithoutALeader(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(8, 1, 2, 3)
		require.NoError(t, c.nodes[1].Resign(t.Context()))
		synctest.Wait()
		for g := range multiraft.Group(8) {
			require.True(t, c.status(2, g).Leading || c.status(3, g).Leading)
		}
	})
}

func TestALeaderKnowsWhetherItsTermWasHandedToIt(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3)
		require.Zero(t, c.status(1, 0).HandedBy)
		require.NoError(t, c.nodes[1].Resign(t.Context()))
		synctest.Wait()
		require.ElementsMatch(t, []rpc.NodeID{0, 1}, []rpc.NodeID{c.status(2, 0).HandedBy, c.status(3, 0).HandedBy})
	})
}

func TestForceRevivesAGroupThatLostItsMajority(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		synctest.Wait()
		c.crash(1)
		c.crash(2)
		memory := c.crash(3)
		remains, err := multiraft.Survey(3, memory)
		require.NoError(t, err)
		require.Equal(t, []rpc.NodeID{1, 2, 3}, remains[0].Members.Voters)
		require.NoError(t, multiraft.Revive(3, memory, multiraft.Revival{Keep: map[multiraft.Group][][]byte{0: nil}}))

		c.start(3, memory.Crash(nil))
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, 3, 4)
		c.write(0, "b")
		require.Equal(t, []string{"a", "b"}, c.read(0, 4))
	})
}

// The log's folder cannot be opened just as an old segment is deleted. The limits are the defaults.
func TestANodeThatIsOutOfFilesWaitsToTrimItsLog(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		n := c.bootstrapped(1, 1).nodes[1]
		c.write(0, "a")
		time.Sleep(90 * time.Second) // The next segment has been begun.
		c.lacks.Store(new("sync wal"))
		time.Sleep(10 * time.Minute)
		c.lacks.Store(nil)
		select {
		case <-n.done:
			t.Fatalf("the node has stopped: %v", n.err)
		default:
		}
		c.write(0, "b")
		time.Sleep(10 * time.Minute)
		segments, err := n.memory.List("wal")
		require.NoError(t, err)
		require.Len(t, segments, 1, "trimming has not resumed")
		require.Equal(t, []string{"a", "b"}, c.start(1, c.crash(1)).c.read(0, 1))
	})
}

func TestSnapshotsThatWereTakenTogetherDoNotFallDueTogether(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		const groups = 20
		c.limits.SnapshotInterval = time.Minute
		c.bootstrapped(groups, 1)
		time.Sleep(3 * time.Minute)
		writeAll := func() (sizes []int64) {
			for g := range multiraft.Group(groups) {
				sizes = append(sizes, c.status(1, g).Bytes)
				c.write(g, "some")
			}
			return sizes
		}
		// All are overdue, and have had nothing to save until now.
		before, saved := writeAll(), 0
		for range 40 {
			time.Sleep(time.Second)
			now := 0
			for g := range multiraft.Group(groups) {
				if c.status(1, g).Bytes > before[g] {
					now++
				}
			}
			require.LessOrEqual(t, now-saved, 2)
			saved = now
		}
		require.Equal(t, groups, saved)
	})
}
