package rulesapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/clock/bubble"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/heartbeat"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/multiraft/quorum"
	"github.com/harborlight/tidemark/internal/partition/rulestate"
	"github.com/harborlight/tidemark/internal/query/probe"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/rpc/rpctest"
	"github.com/harborlight/tidemark/internal/ruler"
	"github.com/harborlight/tidemark/internal/rules"
	"github.com/harborlight/tidemark/internal/scheduler"
	"github.com/harborlight/tidemark/internal/tenant"
)

// elsewhere is what a node knows of a tenant whose replicas are all on the nodes 2 to 4.
type elsewhere struct {
	ruler.Catalog
	tenant *tenant.Tenant
}

func (e elsewhere) Tenant(string) (*tenant.Tenant, bool)        { return e.tenant, true }
func (elsewhere) Replicas(model.Partition) []rpc.NodeID         { return []rpc.NodeID{2, 3, 4} }
func (elsewhere) Get(model.Partition) (heartbeat.Replica, bool) { return nil, false }
func (elsewhere) All() []heartbeat.Replica                      { return nil }

// besideSilentNodes returns the network of node 1, whose connections to all others hang.
func besideSilentNodes(t *testing.T) *rpc.Network {
	network, err := rpc.Start(rpc.Config{
		Self: 1, Address: "1", Listener: idleListener(make(chan struct{})), Logger: slog.New(slog.DiscardHandler),
		Resolve: func(id rpc.NodeID) (string, bool) { return id.String(), true },
		Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	require.NoError(t, err)
	t.Cleanup(network.Close)
	network.Join(1)
	return network
}

// Nobody connects to an idleListener.
type idleListener chan struct{}

func (l idleListener) Accept() (net.Conn, error) { <-l; return nil, net.ErrClosed }
func (l idleListener) Close() error              { close(l); return nil }
func (idleListener) Addr() net.Addr              { return &net.UnixAddr{Net: "pipe"} }

// allVote is the membership of a partition that is not being moved.
func allVote() map[string]any { return map[string]any{"index": 1, "voters": []rpc.NodeID{2, 3, 4}} }

const oneAlert = "{name: g, rules: [{alert: High, expr: up}]}"

// listsBy returns a function that asks a node without replicas for a list. It has the real ruler and watermarks, and a catalog that is current.
func listsBy(network *rpc.Network) func(path string) string {
	cluster := elsewhere{tenant: tenant.New("a", tenant.Defaults(), 1, 1)}
	marks := heartbeat.NewWatermarks(heartbeat.WatermarksConfig{Replicas: cluster, Placement: cluster, Network: network, Clock: clock.System()})
	watermark := func(ctx context.Context, _ string) int64 {
		return marks.Outlooks(ctx, []*tenant.Tenant{cluster.tenant})[0].Tenant
	}
	reporter := ruler.NewScheduler(ruler.Config{Catalog: cluster, Marks: marks, Network: network, SilentFor: network.SilentFor, Clock: clock.System()})
	groups := &fake{groups: []*catalog.RuleGroup{{Tenant: "a", Namespace: "n", Name: "g", Created: 1, YAML: catalog.TextOf([]byte(oneAlert))}}}
	routes := Routes(groups, reporter, watermark, scheduler.New(clock.System(), scheduler.Idle(4), func() int64 { return 1 << 30 }), 1<<30)
	return func(path string) string {
		w := httptest.NewRecorder()
		i := slices.IndexFunc(routes, func(r rest.Route) bool { return r.Pattern == "GET "+path })
		routes[i].Serve(w, httptest.NewRequest(http.MethodGet, path, nil), "a")
		return w.Body.String()
	}
}

// This is promise Q2. The outage has lasted for a minute, and the network has given the replicas up.
func TestAListIsMarkedWithinASecondAtANodeWithoutAReplica(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		network := besideSilentNodes(t)
		list := listsBy(network)
		list("/api/v1/rules")
		time.Sleep(time.Minute)
		for _, id := range (elsewhere{}).Replicas(0) {
			require.False(t, network.Reachable(id))
		}
		for _, path := range []string{"/api/v1/rules", "/api/v1/alerts"} {
			began := time.Now()
			require.Contains(t, list(path), `"missing_partitions":[0]`, path)
			assert.LessOrEqual(t, time.Since(began), time.Second, "the marked list is late: %s", path)
		}
	})
}

// This is promise R13. The nodes 3 and 4 have committed a window in which the alert fired, and node 2 lags by that window.
func TestAListFromALaggingReplicaAloneIsWholeOrMarked(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		group, err := rules.Parse([]byte(oneAlert))
		require.NoError(t, err)
		now := time.Now().UnixMilli()
		alert := rulestate.Alert{Labels: model.FromStrings("alertname", "High"), ActiveAt: now, FiredAt: now}
		firing := map[rulestate.RuleKey]any{group.Rules[0].Key: map[string]any{"alerts": []any{map[string]any{"alert": alert}}, "firing": true}}
		networks := rpctest.New(t, 4)
		for _, n := range networks[1:] {
			rpc.HandleJSON(n, "alert.progress", func(context.Context, rpc.NodeID, struct{}) ([]map[string]any, error) {
				if n.Self() == 2 {
					return []map[string]any{{"id": 1, "membership": allVote(), "last": now - 60_000, "next": now}}, nil
				}
				return []map[string]any{{"id": 1, "membership": allVote(), "last": now, "next": now + 60_000, "leading": n.Self() == 3, "rules": firing}}, nil
			})
		}
		list := listsBy(networks[0])
		require.Contains(t, list("/api/v1/alerts"), `"state":"firing"`)

		networks[2].Close()
		networks[3].Close()
		time.Sleep(time.Minute)
		assert.Regexp(t, `"state":"firing"|"complete":false`, list("/api/v1/alerts"), "an unmarked list lacks an alert")
	})
}

// besideAStall returns the lists of a node for which node 2 answers at once, node 3 after a stall, and node 4 never.
func besideAStall(t *testing.T, stall time.Duration) (list func(path string) string, networks []*rpc.Network) {
	networks = rpctest.New(t, 4)
	end := time.Now().Add(stall)
	for _, n := range networks[1:3] {
		rpc.HandleJSON(n, "alert.progress", func(ctx context.Context, _ rpc.NodeID, _ struct{}) ([]map[string]any, error) {
			if n.Self() == 3 && !clock.Sleep(ctx, time.Until(end)) {
				return nil, ctx.Err()
			}
			return []map[string]any{{"id": 1, "membership": allVote(), "next": time.Now().UnixMilli()}}, nil
		})
	}
	networks[3].Close()
	return listsBy(networks[0]), networks
}

// This is promise Q1. No replica leads, as in an election.
func TestAShortStallOfASecondReplicaMarksNoList(t *testing.T) {
	for _, stall := range []time.Duration{0, time.Second, 2300 * time.Millisecond, 3900 * time.Millisecond} {
		bubble.Test(t, func(t *testing.T) {
			list, _ := besideAStall(t, stall)
			assert.Contains(t, list("/api/v1/alerts"), `"complete":true`, stall)
		})
	}
}

// This is promise Q2.
func TestAListFromAMinorityIsMarkedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		list, networks := besideAStall(t, time.Hour)
		requireMarked := func(within time.Duration) {
			for _, path := range []string{"/api/v1/rules", "/api/v1/alerts"} {
				began := time.Now()
				body := list(path)
				require.LessOrEqual(t, time.Since(began), within, path)
				require.Contains(t, body, `"complete":false,"missing_partitions":[0]`, path)
				require.Contains(t, body, "incomplete: no majority of partitions [0] answers", path)
			}
		}
		requireMarked(4 * time.Second)
		networks[2].Close()
		requireMarked(4 * time.Second)
		time.Sleep(time.Minute)
		requireMarked(time.Second)
	})
}

// answerWithVoters has a node answer about the group from some time on, and name the voters that it knows.
func answerWithVoters(n *rpc.Network, from time.Time, index int, voters ...rpc.NodeID) {
	rpc.HandleJSON(n, "alert.progress", func(ctx context.Context, _ rpc.NodeID, _ struct{}) ([]map[string]any, error) {
		if !clock.Sleep(ctx, time.Until(from)) {
			return nil, ctx.Err()
		}
		return []map[string]any{{
			"id": 1, "next": time.Now().UnixMilli(), "no_vote": !slices.Contains(voters, n.Self()),
			"membership": map[string]any{"index": index, "voters": voters},
		}}, nil
	})
}

// This is promise Q2. Nodes 2 and 3 were being filled when node 4, the only voter, died.
func TestAListFromNewcomersAloneIsMarkedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 4)
		answerWithVoters(networks[1], time.Now(), 1, 4)
		answerWithVoters(networks[2], time.Now(), 1, 4)
		networks[3].Close()
		list := listsBy(networks[0])
		list("/api/v1/alerts")
		time.Sleep(time.Minute)
		for _, path := range []string{"/api/v1/rules", "/api/v1/alerts"} {
			began := time.Now()
			require.Contains(t, list(path), `"complete":false,"missing_partitions":[0]`, path)
			assert.LessOrEqual(t, time.Since(began), time.Second, "the marked list is late: %s", path)
		}
	})
}

// This is promise Q1. Node 4 has long been dead, and node 2 has missed that node 3 became a voter, which stalls.
func TestAReplicaThatKnowsOldVotersDoesNotCutShortTheWaitForAStall(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 4)
		stalls := time.Now().Add(time.Minute)
		answerWithVoters(networks[1], time.Now(), 1, 2, 4)
		answerWithVoters(networks[2], stalls.Add(3*time.Second), 2, 2, 3, 4)
		networks[3].Close()
		list := listsBy(networks[0])
		list("/api/v1/alerts")
		time.Sleep(time.Until(stalls))
		assert.Contains(t, list("/api/v1/alerts"), `"complete":true`)
	})
}

// answerWithoutAReplica has a node say that it knows nothing of the group's partition.
func answerWithoutAReplica(n *rpc.Network) {
	rpc.HandleJSON(n, "alert.progress", func(context.Context, rpc.NodeID, struct{}) ([]struct{}, error) { return nil, nil })
}

// requireMarkedInTimeAMinuteLater checks promise Q2 for an outage that lasts.
func requireMarkedInTimeAMinuteLater(t *testing.T, list func(path string) string) {
	list("/api/v1/alerts")
	time.Sleep(time.Minute)
	for _, path := range []string{"/api/v1/rules", "/api/v1/alerts"} {
		began := time.Now()
		require.Contains(t, list(path), `"complete":false,"missing_partitions":[0]`, path)
		assert.LessOrEqual(t, time.Since(began), time.Second, "the marked list is late: %s", path)
	}
}

// Node 4 is dead, and node 3 runs but has no replica.
func TestAListBesideAHolderWithoutAReplicaIsMarkedInTime(t *testing.T) {
	for name, voters := range map[string][]rpc.NodeID{"it is new": {4}, "it has lost its disk": {2, 3, 4}} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				networks := rpctest.New(t, 4)
				answerWithVoters(networks[1], time.Now(), 1, voters...)
				answerWithoutAReplica(networks[2])
				networks[3].Close()
				requireMarkedInTimeAMinuteLater(t, listsBy(networks[0]))
			})
		})
	}
}

// Node 4 is dead, and node 3 waits for its word on a disk that may be an old one.
func TestAListBesideAReplicaThatCannotCatchUpIsMarkedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 4)
		answerWithVoters(networks[1], time.Now(), 1, 2, 3, 4)
		rpc.HandleJSON(networks[2], "alert.progress", func(context.Context, rpc.NodeID, struct{}) ([]map[string]any, error) {
			return []map[string]any{{"id": 1, "membership": map[string]any{"index": 1, "voters": []rpc.NodeID{2, 3, 4}, "starting": true}}}, nil
		})
		networks[3].Close()
		requireMarkedInTimeAMinuteLater(t, listsBy(networks[0]))
	})
}

// Node 4, the only voter, died before it had sent a snapshot to node 2 or 3.
func TestAListThatNoHolderHasAReplicaForIsMarkedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		networks := rpctest.New(t, 4)
		answerWithoutAReplica(networks[1])
		answerWithoutAReplica(networks[2])
		networks[3].Close()
		requireMarkedInTimeAMinuteLater(t, listsBy(networks[0]))
	})
}

// The same, but the calls to node 4 hang, and the other two are real.
func TestAListThatOnlyASilentHolderHasAReplicaForIsMarkedInTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var wires rpctest.Network
		networks := make([]*rpc.Network, 3)
		for i := range networks {
			networks[i] = wires.Start(t, rpc.Config{Self: rpc.NodeID(i + 1)})
			networks[i].Join(1)
		}
		wires.Hang(4)
		listsBy(networks[1])
		listsBy(networks[2])
		requireMarkedInTimeAMinuteLater(t, listsBy(networks[0]))
	})
}

// This is promise Q1. Node 3 has no replica for the first three seconds.
func TestAHolderWithoutAReplicaIsWaitedForUnlessAnotherHasLongBeenSilent(t *testing.T) {
	for name, asNode4 := range map[string]func(*rpc.Network){
		"node 4 has none either": answerWithoutAReplica,
		"node 4 has just died":   (*rpc.Network).Close,
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				networks := rpctest.New(t, 4)
				made := time.Now().Add(3 * time.Second)
				answerWithVoters(networks[1], time.Now(), 1, 2, 3, 4)
				rpc.HandleJSON(networks[2], "alert.progress", func(context.Context, rpc.NodeID, struct{}) ([]map[string]any, error) {
					if time.Now().Before(made) {
						return nil, nil
					}
					return []map[string]any{{"id": 1, "membership": allVote(), "next": time.Now().UnixMilli()}}, nil
				})
				asNode4(networks[3])
				assert.Contains(t, listsBy(networks[0])("/api/v1/alerts"), `"complete":true`)
			})
		})
	}
}

// This is promise Q1. Node 4 has long been dead. Node 3 runs an earlier build, and is busy.
func TestAnEarlierBuildThatIsSlowToApplyMarksNoList(t *testing.T) {
	for name, applied := range map[string]func(commit uint64) uint64{
		"it is always a second behind": func(commit uint64) uint64 { return commit - 1000 },
		"it stalls for three seconds": func(commit uint64) uint64 {
			if commit < 63_000 {
				return 59_000
			}
			return commit
		},
	} {
		bubble.Test(t, func(t *testing.T) {
			networks, began := rpctest.New(t, 4), time.Now()
			answerWithVoters(networks[1], began, 1, 2, 3, 4)
			rpc.HandleJSON(networks[2], "alert.progress", func(context.Context, rpc.NodeID, struct{}) ([]map[string]any, error) {
				return []map[string]any{{"id": 1, "next": time.Now().UnixMilli()}}, nil
			})
			probe.New(probe.Config{Clock: clock.System(), Network: networks[2], Positions: func([]uint32) []quorum.Position {
				commit := uint64(time.Since(began).Milliseconds())
				return []quorum.Position{{Commit: commit, Applied: applied(commit), Config: 1, Voters: []rpc.NodeID{2, 3, 4}}}
			}})
			networks[3].Close()
			list := listsBy(networks[0])
			list("/api/v1/alerts")
			time.Sleep(time.Minute - time.Since(began))
			assert.Contains(t, list("/api/v1/alerts"), `"complete":true`, name)
		})
	}
}
