package multiraft_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/vfs"
	"github.com/harborlight/tidemark/internal/vfs/vfstest"
)

// A dead voter is replaced. Once its replacement votes, three working voters must survive the loss of one.
func TestAReplacementThatVotesCanStandInForASecondLoss(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3).write(0, "a")
		c.delay(5*time.Millisecond, 1, 2, 3, 4)
		c.crash(3)
		time.Sleep(2 * time.Second)
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 4)
		for began := time.Now(); !slices.Contains(c.status(1, 0).Voters, 4); time.Sleep(time.Millisecond) {
			require.Less(t, time.Since(began), time.Minute)
		}
		t.Log("voters", c.status(1, 0).Voters)
		c.crash(2)
		time.Sleep(10 * time.Second)
		c.write(0, "b")
		require.Equal(t, []string{"a", "b"}, c.read(0, 4))
	})
}

// One voter grows to three. The first newcomer loses its disk while the second is still being filled.
func TestGrowthSurvivesTheLossOfANewcomer(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1).write(0, "a")
		c.delay(2*time.Second, 3)
		c.start(2, vfstest.NewMemory())
		c.start(3, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("the first newcomer serves", func() bool { return c.status(2, 0).Serving })
		time.Sleep(time.Second)
		t.Log("voters", c.status(1, 0).Voters)
		c.crash(2)
		c.delay(0, 3)
		c.start(4, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 4, 3)
		c.eventually("the group has grown", func() bool { return len(c.status(4, 0).Voters) == 3 && c.status(4, 0).Serving })
		c.write(0, "b")
		require.Equal(t, []string{"a", "b"}, c.read(0, 3))
	})
}

// After a recovery with two survivors, the catalog has no third node to put in a lost one's place.
func TestAnOnlyVoterDoesNotWaitForANodeThatIsGone(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.gone.Store(3)
		c.bootstrapped(1, 1).write(0, "a")
		c.start(2, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("both survivors vote", func() bool { return len(c.status(1, 0).Voters) == 2 })
	})
}

// A newcomer that restarts with an empty disk is replaced within a moment of its last message.
func TestANewcomerThatHasJustBeenReplacedIsNotPromoted(t *testing.T) {
	for at := time.Duration(0); at < time.Second; at += 20 * time.Millisecond {
		t.Run(fmt.Sprint("after ", at), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1).write(0, "a")
				c.delay(5*time.Millisecond, 1, 2, 3)
				c.start(2, vfstest.NewMemory())
				c.start(3, vfstest.NewMemory())
				c.setTargetVoters(0, 1, 2, 3)
				time.Sleep(at)
				c.crash(2)
				c.gone.Store(2)
				time.Sleep(10 * time.Second)
				if c.status(1, 0).Leader == 0 {
					t.Errorf("the voters %v have no leader", c.status(1, 0).Voters)
				}
			})
		})
	}
}

// However quickly two newcomers are promoted in turn, there is a moment at which the loss of one is fatal.
func TestGrowthSurvivesTheLossOfANewcomerAtAnyMoment(t *testing.T) {
	for _, lost := range []rpc.NodeID{2, 3} {
		for at := time.Duration(0); at < 2*time.Second; at += 5 * time.Millisecond {
			t.Run(fmt.Sprint(uint64(lost), " after ", at), func(t *testing.T) {
				scenario(t, func(t *testing.T, c *cluster) {
					c.bootstrapped(1, 1).write(0, "a")
					c.delay(5*time.Millisecond, 1, 2, 3)
					c.start(2, vfstest.NewMemory())
					c.start(3, vfstest.NewMemory())
					c.setTargetVoters(0, 1, 2, 3)
					time.Sleep(at)
					c.crash(lost)
					time.Sleep(10 * time.Second)
					if c.status(1, 0).Leader == 0 {
						t.Errorf("the voters %v have no leader", c.status(1, 0).Voters)
					}
				})
			})
		}
	}
}

func TestRoomIsMadeForANewReplicaOnlyIfItDoesNotFit(t *testing.T) {
	for free, kept := range map[int64]bool{100 << 10: false, 1 << 20: true} {
		t.Run(fmt.Sprint(free, " bytes free"), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.limits.Headroom = 10 << 10
				entry := strings.Repeat("x", 200<<10)
				c.bootstrapped(1, 1, 2).write(0, entry)
				memory := vfstest.NewMemory()
				require.NoError(t, vfs.WriteFile(memory, ballast, []byte(entry)))
				memory.SetFree(free)
				c.start(3, memory)
				c.setTargetVoters(0, 1, 2, 3)
				c.eventually("the new replica votes", func() bool { return len(c.status(3, 0).Voters) == 3 })
				_, err := vfs.ReadFile(memory, ballast)
				require.Equal(t, kept, err == nil, "whether the file is kept")
			})
		})
	}
}

func TestRoomIsMadeOnADiskThatIsFullToItsHeadroom(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.Headroom = 100 << 10
		entry := strings.Repeat("x", 200<<10)
		c.bootstrapped(1, 1, 2).write(0, entry)
		memory := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(memory, ballast, []byte(entry+entry)))
		memory.SetFree(90 << 10)
		c.start(3, memory)
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("the new replica votes", func() bool { return len(c.status(3, 0).Voters) == 3 })
	})
}

// Each request for a first snapshot makes the leader commit an entry, and write a snapshot.
func TestAFullDiskWithNothingLeftToDeleteAsksForNoSnapshots(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.limits.Headroom = 100 << 10
		c.bootstrapped(1, 1, 2).write(0, "a")
		memory := vfstest.NewMemory()
		require.NoError(t, vfs.WriteFile(memory, ballast, []byte("too little")))
		memory.SetFree(50 << 10)
		c.start(3, memory)
		c.setTargetVoters(0, 1, 2, 3)
		c.eventually("it has made room", func() bool { _, err := vfs.Size(memory, ballast); return err != nil })
		time.Sleep(10 * time.Second)
		commit := c.status(1, 0).Commit
		time.Sleep(time.Minute)
		require.Equal(t, commit, c.status(1, 0).Commit)
	})
}

// The admin API lists the voters that the leader knows, but for the unannounced. The leader's last messages are lost with it.
func TestAReplacementThatTheLeaderListsCanStandInForThatLeader(t *testing.T) {
	var listed atomic.Bool
	t.Cleanup(func() { require.True(t, listed.Load(), "the replacement was never listed") })
	for at := time.Duration(0); at < 3*time.Second; at += 15 * time.Millisecond {
		t.Run(fmt.Sprint("cut after ", at), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1, 2, 3).write(0, "a")
				leader := c.leader(0).id
				other, replaced := leader%3+1, (leader+1)%3+1
				c.crash(replaced)
				time.Sleep(2 * time.Second)
				c.start(4, vfstest.NewMemory())
				c.delay(50*time.Millisecond, other, 4)
				c.setTargetVoters(0, leader, other, 4)
				time.Sleep(at)
				c.cutLink(leader, other)
				c.cutLink(leader, 4)
				time.Sleep(60 * time.Millisecond)
				if s := c.status(leader, 0); !slices.Contains(s.Voters, 4) || slices.Contains(s.Unannounced, 4) {
					return
				}
				listed.Store(true)
				c.crash(leader)
				time.Sleep(15 * time.Second)
				require.True(t, c.status(other, 0).Leading || c.status(4, 0).Leading, "two of the three listed voters have no leader")
			})
		})
	}
}

// listed returns the voters that the admin API would list, going by a node's report.
func (c *cluster) listed(id rpc.NodeID) []rpc.NodeID {
	s := c.status(id, 0)
	return slices.DeleteFunc(slices.Clone(s.Voters), func(id rpc.NodeID) bool { return slices.Contains(s.Unannounced, id) })
}

// One voter grows to three, through a joint membership in which it is still needed. Its last messages are lost with it.
func TestNewcomersThatTheirFounderListsCanStandInForIt(t *testing.T) {
	var listed atomic.Bool
	t.Cleanup(func() { require.True(t, listed.Load(), "the newcomers were never listed") })
	for at := time.Duration(0); at < 3*time.Second; at += 25 * time.Millisecond {
		t.Run(fmt.Sprint("cut after ", at), func(t *testing.T) {
			scenario(t, func(t *testing.T, c *cluster) {
				c.bootstrapped(1, 1).write(0, "a")
				c.delay(50*time.Millisecond, 2, 3)
				c.start(2, vfstest.NewMemory())
				c.start(3, vfstest.NewMemory())
				c.setTargetVoters(0, 1, 2, 3)
				time.Sleep(at)
				c.cutLink(1, 2)
				c.cutLink(1, 3)
				time.Sleep(60 * time.Millisecond)
				if len(c.listed(1)) < 3 {
					return
				}
				listed.Store(true)
				c.crash(1)
				time.Sleep(15 * time.Second)
				require.True(t, c.status(2, 0).Leading || c.status(3, 0).Leading, "two of the three listed voters have no leader")
			})
		})
	}
}

// A voter whose disk is full still answers its leader, but gets no entries, and so hears of no promotion.
func TestAReplacementIsListedThoughOneOfFiveVotersIsStuck(t *testing.T) {
	scenario(t, func(t *testing.T, c *cluster) {
		c.bootstrapped(1, 1, 2, 3, 4, 5).write(0, "a")
		c.nodes[4].memory.SetFree(1 << 20)
		c.crash(5)
		time.Sleep(10 * time.Second)
		c.start(6, vfstest.NewMemory())
		c.setTargetVoters(0, 1, 2, 3, 4, 6)
		c.eventually("the replacement is listed", func() bool { return slices.Contains(c.listed(c.leader(0).id), 6) })
		require.NotContains(t, c.status(4, 0).Voters, rpc.NodeID(6), "the full voter was not stuck")

		c.crash(c.leader(0).id)
		c.write(0, "b")
	})
}
