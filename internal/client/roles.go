package client

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"
)

// LacksRoleHeader names the role for want of which a node has refused a request, and done nothing.
const LacksRoleHeader = "X-Tidemark-Lacks-Role"

// The nodes' own URLs may be out of the caller's reach, and these bound what it costs to find that out.
const lookupTimeout, searchPause = 5 * time.Second, time.Minute

// NodeID asks without the token which node listens at the URL. It is empty for any other program.
func (c Cluster) NodeID(ctx context.Context) (string, error) {
	const header = "X-Tidemark-Node"
	c.Token = ""
	followNone := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	answer, err := c.do(ctx, followNone, http.MethodGet, "/-/ready", nil)
	if unready, ok := errors.AsType[*Refusal](err); ok {
		return unready.Header.Get(header), nil
	} else if err != nil {
		return "", err
	}
	return answer.Header.Get(header), answer.Body.Close()
}

// WithAllRoles returns c for a caller that both writes and reads, which no one node may be able to serve. What is
// refused for want of a role goes to a member that has it. If none can be reached, the refusal stands.
func (c Cluster) WithAllRoles() Cluster {
	named := c
	// The router compares this with the URLs of requests, so it must be spelled as they are.
	if parsed, err := url.Parse(c.URL); err == nil {
		named.URL = parsed.String()
	}
	c.Transport = &roleRouter{named: named}
	return c
}

type roleRouter struct {
	named Cluster
	// chosen has, by role, the member that last took a request.
	chosen sync.Map
	// missedAt has, by role, when a search last found none. A load balancer may then do better at the next try.
	missedAt sync.Map
}

type member struct {
	ID, URL, State string
	Roles          []string
}

func (r *roleRouter) RoundTrip(request *http.Request) (*http.Response, error) {
	transport := r.named.RoundTripper()
	answer, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	role := answer.Header.Get(LacksRoleHeader)
	path, isToNamed := strings.CutPrefix(request.URL.String(), r.named.URL)
	if role == "" || !isToNamed || request.GetBody == nil {
		return answer, nil
	}
	to, found := r.find(request.Context(), role)
	if !found {
		return answer, nil
	}
	_ = answer.Body.Close()
	again := request.Clone(request.Context())
	if again.URL, err = request.URL.Parse(to.URL + path); err != nil {
		return nil, err
	}
	if again.Body, err = request.GetBody(); err != nil {
		return nil, err
	}
	again.Host = again.URL.Host
	return transport.RoundTrip(again)
}

func (r *roleRouter) find(ctx context.Context, role string) (_ member, found bool) {
	if last, ok := r.chosen.Load(role); ok && r.isThere(ctx, last.(member)) {
		return last.(member), true
	}
	r.chosen.Delete(role)
	if at, ok := r.missedAt.Load(role); ok && time.Since(at.(time.Time)) < searchPause {
		return member{}, false
	}
	var members []member
	if r.named.Get(ctx, "/admin/nodes", &members) != nil {
		return member{}, false
	}
	for _, m := range members {
		losesTLS := strings.HasPrefix(r.named.URL, "https:") && !strings.HasPrefix(m.URL, "https:")
		if (m.State == "up" || m.State == "syncing") && slices.Contains(m.Roles, role) && !losesTLS && r.isThere(ctx, m) {
			r.chosen.Store(role, m)
			return m, true
		}
	}
	r.missedAt.Store(role, time.Now())
	return member{}, false
}

func (r *roleRouter) isThere(ctx context.Context, m member) bool {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	id, err := Cluster{URL: m.URL, Transport: r.named.Transport}.NodeID(ctx)
	return err == nil && id == m.ID
}
