package intake_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/intake"
	"github.com/harborlight/tidemark/internal/intake/decode"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// narrowTenants makes tenants of one partition each, and returns those that the second node leads apart from the others.
func (c *cluster) narrowTenants(count int) (ofSecond, others []string) {
	for i := range count {
		id := fmt.Sprint("team-", i)
		p := c.configure(id, func(s *tenant.Settings) { s.Partitions = 1 }).Layout.Partitions()[0]
		if c.Replicas(p)[0] == 2 {
			ofSecond = append(ofSecond, id)
		} else {
			others = append(others, id)
		}
		c.post(id, hosts("up", 0, 1, time.Now(), 1)).is(c.t, 204, "")
	}
	return ofSecond, others
}

// stream has each tenant write five times a second, and returns their answers.
func (c *cluster) stream(length time.Duration, tenants ...string) map[string][]response {
	var mu sync.Mutex
	var posts sync.WaitGroup
	answers := map[string][]response{}
	for end := time.Now().Add(length); time.Now().Before(end); {
		for _, id := range tenants {
			posts.Go(func() {
				r := c.post(id, hosts("up", 0, 1, time.Now(), 1))
				mu.Lock()
				defer mu.Unlock()
				answers[id] = append(answers[id], r)
			})
			time.Sleep(time.Second / 5 / time.Duration(len(tenants)))
		}
	}
	posts.Wait()
	return answers
}

// The node has room for about 500 writes under way, and 450 come each second. A third of them wait for the second node.
func TestWritesThatWaitForOneLeaderNeverTakeTheRoomOfTheOthers(t *testing.T) {
	for name, harm := range map[string]func(c *cluster){
		"it is paused, and so records no heartbeats": func(c *cluster) { c.nodes[1].paused.Store(true) },
		"its partitions commit nothing": func(c *cluster) {
			c.change(func() {
				for p := range model.Partition(partitions) {
					c.stalled[p] = c.Replicas(p)[0] == 2
				}
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulateBothWays(t, func(t *testing.T, c *cluster) {
				unlucky, others := c.narrowTenants(90)
				c.used.Store(memory)
				const room = memory / 16 / 4
				require.EqualValues(t, room, c.nodes[0].memory.Writes.Size())
				harm(c)
				answers := c.stream(20*time.Second, append(unlucky, others...)...)
				for _, id := range others {
					for _, r := range answers[id] {
						require.Less(t, r.is(t, 204, "").took, 200*time.Millisecond)
					}
				}
				for _, id := range unlucky {
					for _, r := range answers[id] {
						r.is(t, 503, "")
					}
				}
				require.Zero(t, c.nodes[0].memory.Writes.Used())
				stalled, _ := c.nodes[0].scheduler.StalledWrites().Load()
				require.Zero(t, stalled)
			})
		})
	}
}

// If every partition is slow, the writes keep their places, and so bound what the cluster is sent.
func TestNoWriteStepsAsideWhileAllPartitionsAreSlow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		some, others := c.narrowTenants(60)
		c.slowPoints.Store(int64(700 * time.Millisecond))
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() { c.stream(10*time.Second, append(some, others...)...) })
		time.Sleep(3 * time.Second)
		for range 50 {
			time.Sleep(100 * time.Millisecond)
			stalled, _ := c.nodes[0].scheduler.StalledWrites().Load()
			require.Zero(t, stalled)
		}
	})
}

func TestAWriteWhoseSenderLeftTheQueueIsNotDecoded(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		c.configure("team", func(*tenant.Settings) {})
		var permits []scheduler.Permit
		for range 2 {
			permit, err := c.nodes[0].scheduler.AdmitWrite(t.Context(), scheduler.Writer{Tenant: "team"}, memory)
			require.NoError(t, err)
			permits = append(permits, permit)
		}
		time.AfterFunc(2*time.Second, func() {
			for _, permit := range permits {
				permit.Release()
			}
		})
		ctx, hangUp := context.WithCancel(t.Context())
		defer hangUp()
		_, err := c.intake.Accept(ctx, intake.Request{
			Tenant: "team", Body: io.Reader(strings.NewReader("x")), Length: 1, CancelIfGone: func(context.Context) { hangUp() },
			Decoder: func([]byte, *decode.Builder) error { t.Error("it was decoded"); return nil },
		})
		require.ErrorContains(t, err, "went away")
	})
}

func TestAnOverloadedNodeSendsASlowLeaderNoMoreThanItsWindow(t *testing.T) {
	simulate(t, func(t *testing.T, c *cluster) {
		unlucky, others := c.narrowTenants(60)
		c.machine.delay.Store(int64(100 * time.Millisecond))
		c.change(func() {
			for p := range model.Partition(partitions) {
				c.stalled[p] = c.Replicas(p)[0] == 2
			}
		})
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() { c.stream(3*time.Second, append(unlucky, others...)...) })
		time.Sleep(2500 * time.Millisecond)
		stalled, _ := c.nodes[0].scheduler.StalledWrites().Load()
		require.Zero(t, stalled)
	})
}
