//go:build e2e

package e2e

import (
	"fmt"
	"net"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/localcluster"
	"github.com/harborlight/tidemark/internal/localcluster/clustertest"
)

// A team is the only tenant of a cluster without --external-url. Its hosts write twice a second through HAProxy.
type team struct {
	*customers
	// A dead host measures nothing. A stuck one sends part of each upload, and hangs up.
	dead, stuck [3]atomic.Bool
}

const teamHorizon = 6 * time.Second

// startTeam takes a function that says how much of a body a stuck host sends, and whether the hosts' addresses are given.
func startTeam(t *testing.T, warmUp time.Duration, part func(length int) int, forwardedFor bool) *team {
	c := &team{customers: &customers{t: t, balancer: localcluster.FreeAddress(), delays: map[string][]time.Duration{}, seen: map[string]bool{}}}
	pager := httptest.NewServer(c)
	t.Cleanup(pager.Close)
	c.Cluster = clustertest.Start(t, localcluster.Config{Nodes: 3, Partitions: 8, Alertmanagers: []string{pager.URL}})
	c.request("PUT", c.Nodes[0].URL+"/admin/tenants/team", "", fmt.Sprintf(`{"lateness_seconds": 8, "retry_horizon_seconds": %g}`, teamHorizon.Seconds()))
	c.stopHAProxy = startHAProxyAt(t, c.Cluster, c.balancer)

	var hosts sync.WaitGroup
	t.Cleanup(hosts.Wait)
	rules := "name: hosts\ninterval: 1s\nrules:\n"
	for host := range c.dead {
		headers := "X-Scope-OrgID: team\r\n"
		if forwardedFor {
			headers += fmt.Sprintf("X-Forwarded-For: 192.0.2.%d\r\n", host+1)
		}
		hosts.Go(func() { c.runHost(host, headers, part) })
		rules += fmt.Sprintf("- {alert: Silent%d, expr: 'absent_over_time(cpu_load{host=\"h%[1]d\"}[3s])'}\n", host)
	}
	time.Sleep(warmUp)
	c.request("POST", c.Nodes[0].URL+"/prometheus/config/v1/rules/e2e", "team", rules)
	time.Sleep(2 * time.Second)
	return c
}

// runHost adds its new points to what it has not been able to send. It measures at least once a second however long an
// upload takes, since a gap in its points would be a true reason to page.
func (c *team) runHost(host int, headers string, part func(int) int) {
	for unsent, measured := "", time.Now(); clock.Sleep(c.t.Context(), 500*time.Millisecond); {
		now := time.Now()
		if c.dead[host].Load() {
			measured = now
			continue
		}
		for measured.Before(now) {
			measured = measured.Add(min(time.Second, now.Sub(measured)))
			unsent += fmt.Sprintf("cpu,host=h%d load=0 %d\n", host, measured.UnixNano())
		}
		sent := unsent
		if c.stuck[host].Load() {
			sent = unsent[:part(len(unsent))]
		}
		if c.upload(headers, sent, len(unsent)) {
			unsent = ""
		}
	}
}

// upload promises a body of the given length, and hangs up if it has less to send.
func (c *team) upload(headers, body string, length int) (accepted bool) {
	conn, err := net.Dial("tcp", c.balancer)
	if err != nil {
		return false
	}
	defer conn.Close()
	fmt.Fprintf(conn, "POST /api/v2/write HTTP/1.1\r\nHost: tidemark\r\n%sContent-Length: %d\r\n\r\n%s", headers, length, body)
	if len(body) < length {
		time.Sleep(200 * time.Millisecond) // HAProxy passes on what it has.
		return false
	}
	status := make([]byte, len("HTTP/1.1 204"))
	_, _ = conn.Read(status)
	return string(status) == "HTTP/1.1 204"
}

func (c *team) paged() (alerts []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.delays {
		alerts = append(alerts, name)
	}
	return alerts
}

func TestAHostThatDiesAsAnotherGetsStuckIsPagedAlone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		part         func(int) int
		forwardedFor bool
	}{
		"half a body names its host": {func(length int) int { return length / 2 }, false},
		"no body, but an address":    {func(int) int { return 0 }, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			team := startTeam(t, 5*time.Second, c.part, c.forwardedFor)
			team.stuck[0].Store(true)
			team.dead[1].Store(true)
			// The stuck sender could be a relay with the other host's points in its queue, or that host at a new address.
			time.Sleep(4 * teamHorizon)
			require.Empty(t, team.paged())
			team.stuck[0].Store(false)
			await(t, "the dead host's page", func() bool { return len(team.paged()) > 0 })
			time.Sleep(3 * teamHorizon)
			require.Equal(t, []string{"team Silent1"}, team.paged())
		})
	}
}

// Host 1 goes on for longer than the stuck request's span, so it is neither behind that request nor its sender.
func TestAHostThatDiesWhileAnotherIsStuckIsPagedAlone(t *testing.T) {
	t.Parallel()
	team := startTeam(t, 5*time.Second, func(length int) int { return length / 2 }, true)
	team.stuck[0].Store(true)
	time.Sleep(3 * teamHorizon)
	team.dead[1].Store(true)
	await(t, "the dead host's page", func() bool { return len(team.paged()) > 0 })
	time.Sleep(2 * teamHorizon)
	require.Equal(t, []string{"team Silent1"}, team.paged())
}

func TestTheOnlyTenantIsNotPagedWhileTheLoadBalancerIsDown(t *testing.T) {
	t.Parallel()
	team := startTeam(t, 25*time.Second, nil, false)
	team.silence([]string{"team"}, "Silent0", "Silent1", "Silent2")
	time.Sleep(3 * teamHorizon)
	startHAProxyAt(t, team.Cluster, team.balancer)
	time.Sleep(teamHorizon)
	team.dead[1].Store(true)
	await(t, "the dead host's page", func() bool { return len(team.paged()) > 0 })
	require.Equal(t, []string{"team Silent1"}, team.paged())
}
