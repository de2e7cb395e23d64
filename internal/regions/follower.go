package regions

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/harborlight/tidemark/internal/client"
	"github.com/harborlight/tidemark/internal/clock"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/outbound"
	"github.com/harborlight/tidemark/internal/rpc"
	"github.com/harborlight/tidemark/internal/tenant"
)

const (
	// lookEvery is how soon a change of the link, or of a leader, is noticed.
	lookEvery = 250 * time.Millisecond
	// answerPatience is how long the other cluster may send nothing of an answer. A round's takes tapTimeout at most.
	answerPatience = 2 * tapTimeout
)

// A Follower copies the shares whose partitions this node leads, and carries out an operator's commands.
type Follower struct {
	cfg       Config
	transport *http.Transport
	copied    prometheus.Counter
}

// NewFollower returns a Follower, which answers other nodes at once.
func NewFollower(cfg Config) *Follower {
	auto := promauto.With(cfg.Metrics)
	f := &Follower{cfg: cfg, transport: outbound.NewTransport()}
	// Pages are compressed already.
	f.transport.MaxIdleConnsPerHost, f.transport.DisableCompression = catalog.Shares*(quickCopies+slowCopies+1), true
	f.copied = auto.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_standby_copied_points_total", Help: "Points that this node has copied from the cluster that it follows.",
	})
	auto.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "tidemark_standby_lag_seconds", Help: "How far behind the cluster that it follows the slowest tenant is, or 0 if none is followed.",
	}, func() float64 { return f.Status().LagSeconds })
	rpc.HandleJSON(cfg.Network, methodAdopt, f.serveAdopt)
	return f
}

// Run works until ctx ends.
func (f *Follower) Run(ctx context.Context) error {
	var runs [catalog.Shares]*run
	defer f.transport.CloseIdleConnections()
	for isOpen := true; isOpen; {
		isOpen = clock.Sleep(ctx, lookEvery)
		link := f.cfg.Catalog.Link()
		for i, r := range runs {
			isMine := isOpen && link != nil && f.leads(i)
			if r != nil && (!isMine || r.isOver.Load() || r.peer != link.Cluster) {
				r.stop()
				runs[i] = nil
			}
			if runs[i] == nil && isMine {
				runs[i] = f.start(ctx, i, link)
			}
		}
	}
	return nil
}

func (f *Follower) leads(share int) bool {
	r, ok := f.cfg.Replicas.Get(model.Partition(share % f.cfg.Catalog.Cluster().Partitions))
	return ok && r.Status().Leading
}

// A run is the work on one share. It is over once the catalog has a later catalog.Run, or cluster version 12 needs one.
type run struct {
	peer   uint64
	stop   func()
	isOver atomic.Bool
}

func (f *Follower) start(ctx context.Context, number int, link *catalog.Link) *run {
	ctx, cancel := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	r := &run{peer: link.Cluster, stop: func() {
		cancel()
		tasks.Wait()
	}}
	tasks.Go(func() {
		defer r.isOver.Store(true)
		// This also brings the catalog up to date. An old copy could have a tenant for further than it is.
		began, err := f.cfg.Catalog.BeginRun(ctx, link.Cluster, number)
		if err != nil {
			return
		}
		from := &peer{Follower: f, id: link.Cluster, run: began}
		s := newShare(from, number)
		tasks.Go(func() { s.copyRounds(ctx) })
		tasks.Go(func() { s.watchLosses(ctx) })
		tasks.Go(func() { from.takeOver(ctx, number) })
		for from.isRunning() && clock.Sleep(ctx, lookEvery) {
		}
	})
	return r
}

func (f *Follower) clientOf(url, token string) client.Cluster {
	return client.Cluster{URL: url, Token: token, Transport: f.transport}
}

// A peer is the cluster at the other end of the link.
type peer struct {
	*Follower
	id uint64
	// run is nil before cluster version 12.
	run *catalog.Run
}

func (p *peer) isRunning() bool { return p.cfg.Catalog.IsRunning(p.run) }

// ask sends a request as JSON, and unpacks the message that answers it.
func (p *peer) ask(ctx context.Context, path string, patience time.Duration, request, answer any) (parts [][]byte, _ error) {
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	// The address and the token may change during a run, which keeps its place in the taps.
	link := p.cfg.Catalog.Link()
	if link == nil || link.Cluster != p.id {
		return nil, errGone
	}
	r, err := client.UnlessStalled(ctx, patience, func(ctx context.Context) (io.ReadCloser, error) {
		return p.clientOf(link.URL, link.Token).Open(ctx, http.MethodPost, path, body)
	})
	if err != nil {
		return nil, err
	}
	defer r.Close()
	message, err := io.ReadAll(io.LimitReader(r, maxPageBytes))
	if err != nil {
		return nil, err
	}
	return unpack(message, answer)
}

func (p *peer) change(ctx context.Context, c catalog.RegionChange) error {
	c.Peer, c.By = p.id, p.run
	return p.cfg.Catalog.ChangeRegions(ctx, c)
}

// A FollowRequest names the cluster to follow, and one of its tenants or none for all.
type FollowRequest struct {
	From   string `json:"from"`
	Token  string `json:"token,omitempty"`
	Tenant string `json:"tenant,omitempty"`
}

func refusef(format string, args ...any) error {
	return &catalog.Invalid{Reason: fmt.Sprintf(format, args...)}
}

// Follow links this cluster to another. If the error is a *catalog.Invalid, nothing has changed.
//
// If this cluster is still taking over one of the tenants from that one, only the link's address and token change. The address that was
// followed may well lead here since the promotion.
func (f *Follower) Follow(ctx context.Context, r FollowRequest) (addressOnly bool, _ error) {
	link := catalog.Link{URL: strings.TrimSuffix(r.From, "/"), Token: r.Token, All: r.Tenant == ""}
	if !strings.HasPrefix(link.URL, "http://") && !strings.HasPrefix(link.URL, "https://") {
		return false, refusef("the cluster to follow needs a URL that begins with http:// or https://")
	}
	hello, err := f.greet(ctx, link)
	if err != nil {
		return false, err
	}
	c := f.cfg.Catalog
	if link.Cluster = hello.Cluster; link.Cluster == uint64(c.Cluster().ID) {
		return false, refusef("%s is this very cluster, or a copy of its disks; run follow at the standby, and name the other in --from", link.URL)
	}
	if err := c.Sync(ctx); err != nil {
		return false, err
	}
	if f.awaitsOld(r.Tenant, link.Cluster) {
		link.All = false
		return true, f.setLink(ctx, link, hello)
	}
	names := slices.Sorted(maps.Keys(hello.Tenants))
	if !link.All {
		if _, exists := hello.Tenants[r.Tenant]; !exists {
			return false, refusef("%s has no tenant %q, or is a standby for it", link.URL, r.Tenant)
		}
		names, link.Tenants = []string{r.Tenant}, []string{r.Tenant}
	} else if len(names) == 0 && f.hasReplaced(link.Cluster) {
		return false, refusef("nothing is followed, since %s has already yielded to this cluster, and runs no tenant; "+
			"to have it follow this one, run follow there", link.URL)
	}
	both := slices.DeleteFunc(names, func(id string) bool {
		t, exists := c.Tenant(id)
		return !exists || (t.Region.Standby && t.Region.Peer == link.Cluster)
	})
	if len(both) > 0 {
		return false, refusef("nothing is followed, since both clusters have %s, and here that is no copy of the other; "+
			"delete it at one of them, or follow other tenants with --tenant", nameSome(both))
	}
	return false, f.setLink(ctx, link, hello)
}

// awaitsOld reports whether the link is to a cluster from which a tenant, or with an empty name any, is still being taken over.
// That lasts beyond its yield, so the tenants that it says it runs do not tell.
func (f *Follower) awaitsOld(id string, old uint64) bool {
	link := f.cfg.Catalog.Link()
	if link == nil || link.Cluster != old {
		return false
	}
	promoted := f.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return (id == "" || t.ID == id) && wasPromotedFrom(t, old) })
	_, isDeleted := link.Deleted[id]
	return len(promoted) > 0 || isDeleted || (id == "" && (link.UnseenUntil != 0 || len(link.Deleted) > 0))
}

// hasReplaced reports whether this cluster runs tenants that it took over from another, and does not follow all of that one's.
func (f *Follower) hasReplaced(old uint64) bool {
	link := f.cfg.Catalog.Link()
	taken := f.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return !t.Region.Standby && t.Region.Peer == old })
	return len(taken) > 0 && (link == nil || !link.All)
}

func (f *Follower) greet(ctx context.Context, link catalog.Link) (hello Hello, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	err := f.clientOf(link.URL, link.Token).Get(ctx, HelloPath, &hello)
	switch status := client.StatusOf(err); {
	case status == http.StatusUnauthorized, status == http.StatusForbidden:
		return hello, refusef("%s wants one of its administrators' tokens as --from-token: %v", link.URL, err)
	case status == http.StatusNotFound, err == nil && hello.Cluster == 0:
		return hello, refusef("%s is no Tidemark cluster, or one of a release before 0.5.0", link.URL)
	case err != nil:
		return hello, refusef("this node cannot follow %s: %s", link.URL, explain(err))
	}
	return hello, nil
}

func nameSome(ids []string) string {
	const named = 5
	text := "tenant " + strings.Join(ids[:min(len(ids), named)], ", ")
	if len(ids) > named {
		text += fmt.Sprintf(" and %d more", len(ids)-named)
	}
	return text
}

// Unfollow stops copying a tenant, or with an empty name ends the link. The tenants stay standbys.
func (f *Follower) Unfollow(ctx context.Context, id string) error {
	c := f.cfg.Catalog
	if err := c.Sync(ctx); err != nil {
		return err
	}
	switch link := c.Link(); {
	case link == nil:
		return refusef("this cluster follows no other")
	case id != "" && link.All:
		return refusef("this cluster follows all tenants; stop that, and then follow those that you want with --tenant")
	case id != "" && !link.Covers(id):
		return refusef("tenant %s is not being followed", id)
	}
	return c.ChangeRegions(ctx, catalog.RegionChange{Unfollow: &id})
}

// Promote has a standby's tenant take over, or with an empty name all of them. It returns those.
func (f *Follower) Promote(ctx context.Context, id string) ([]TenantStatus, error) {
	c := f.cfg.Catalog
	if err := c.Sync(ctx); err != nil {
		return nil, err
	}
	standbys := c.TenantsWhere(func(t *tenant.Tenant) bool { return t.Region.Standby && (id == "" || t.ID == id) })
	if len(standbys) == 0 && id != "" {
		return nil, refusef("this cluster is no standby for tenant %s; it may have been promoted already, as `tidemark status` shows", id)
	} else if link := c.Link(); len(standbys) == 0 && (link == nil || !link.All) {
		return nil, refusef("this cluster is no standby; it may have been promoted already, as `tidemark status` shows")
	}
	err := c.ChangeRegions(ctx, catalog.RegionChange{Promote: &catalog.Promote{Tenant: id, At: f.cfg.Clock.Now().UnixMilli()}})
	promoted, tenants := []TenantStatus{}, []*tenant.Tenant(nil)
	for _, was := range standbys {
		if t, ok := c.Tenant(was.ID); ok {
			promoted, tenants = append(promoted, f.statusOf(t)), append(tenants, t)
		}
	}
	// A promotion must not wait for a partition. The takeover fences again.
	f.cfg.fence(ctx, tenants)
	return promoted, err
}

// Status says how a cluster stands to the one that it follows. Times are Unix seconds.
type Status struct {
	// From is empty without a link.
	From string `json:"from,omitempty"`
	All  bool   `json:"all,omitempty"`
	// LagSeconds is that of the slowest tenant that is followed. One without its history counts from when that was asked for.
	LagSeconds float64 `json:"lag_seconds"`
	// Tenants are the standbys, and the promoted ones with a gap, the slowest first.
	Tenants  []TenantStatus `json:"tenants"`
	Problems []string       `json:"problems"`
	// AddressOnly is set in the answer to a FollowRequest that has only said where the old cluster of a promotion is.
	AddressOnly bool `json:"address_only,omitempty"`
}

// A TenantStatus has a tenant.Copied, whose times are 0 until the history has been copied.
type TenantStatus struct {
	Tenant string `json:"tenant"`
	// State is following, stopped or promoted.
	State   string  `json:"state"`
	AsOf    float64 `json:"as_of"`
	Through float64 `json:"through"`
}

// The states of a tenant.
const (
	Following = "following"
	Stopped   = "stopped"
	Promoted  = "promoted"
)

func (f *Follower) statusOf(t *tenant.Tenant) TenantStatus {
	copied, link := f.cfg.Catalog.Copied(t.ID), f.cfg.Catalog.Link()
	s := TenantStatus{Tenant: t.ID, State: Stopped, AsOf: float64(copied.AsOf) / 1000, Through: float64(copied.Through) / 1000}
	if !t.Region.Standby {
		s.State = Promoted
	} else if link.Covers(t.ID) && link.Cluster == t.Region.Peer {
		s.State = Following
	}
	return s
}

// Status goes by this node's copy of the catalog.
func (f *Follower) Status() Status {
	s, link := Status{Tenants: []TenantStatus{}, Problems: []string{}}, f.cfg.Catalog.Link()
	now := float64(f.cfg.Clock.Now().UnixMilli()) / 1000
	for _, t := range f.cfg.Catalog.TenantsWhere(func(t *tenant.Tenant) bool { return t.Region.Standby || t.HasGap() }) {
		own := f.statusOf(t)
		if s.Tenants = append(s.Tenants, own); own.State == Following {
			s.LagSeconds = max(s.LagSeconds, now-cmp.Or(own.AsOf, float64(t.Region.Began)/1000))
		}
	}
	slices.SortFunc(s.Tenants, func(a, b TenantStatus) int {
		return cmp.Or(cmp.Compare(a.AsOf, b.AsOf), cmp.Compare(a.Tenant, b.Tenant))
	})
	if link == nil {
		return s
	}
	s.From, s.All = withoutPassword(link.URL), link.All
	for _, share := range link.Shares {
		if share.Problem != "" && !slices.Contains(s.Problems, share.Problem) && (link.All || len(link.Tenants) > 0) {
			s.Problems = append(s.Problems, share.Problem)
		}
	}
	for _, hindrance := range link.Hindrances {
		if hindrance != "" && !slices.Contains(s.Problems, hindrance) {
			s.Problems = append(s.Problems, hindrance)
		}
	}
	return s
}

func withoutPassword(address string) string {
	if u, err := url.Parse(address); err == nil {
		return u.Redacted()
	}
	return address
}

// explain words an error of package client for the flags of tidemark follow.
func explain(err error) string { return strings.ReplaceAll(err.Error(), "--url", "--from") }
