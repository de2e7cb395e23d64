package notify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A node that reaches no other cannot tell whether it is cut off or they are down. An Alertmanager that both sides reach can tell it.
// The others keep a testimony there, as a silence that matches no alert, and the node reads that before it reports a delay.

const (
	// TestimonyLifetime is how long a testimony counts after it was made.
	TestimonyLifetime = 3 * time.Minute
	// maxLateTenants bounds the size of a testimony.
	maxLateTenants = 1000

	silencesPath    = "/api/v2/silences"
	witnessLabel    = "tidemark_witness"
	witnessPreamble = "This silences nothing. It tells a Tidemark node that may be cut off that the others evaluate rules on time.\n"
)

// A Testimony says that every tenant's rule groups are on time, but for those of the late ones.
type Testimony struct {
	// RulesVersion is that of the catalog whose groups were checked.
	RulesVersion uint64
	Late         []string
	// At is when the check began.
	At time.Time
}

// A statement is a Testimony in a silence's comment. It has hashes, so that it shows no tenant the name of another.
type statement struct {
	RulesVersion uint64   `json:"rules_version"`
	Late         []uint64 `json:"late"`
}

type silence struct {
	ID        string           `json:"id,omitempty"`
	Matchers  []silenceMatcher `json:"matchers"`
	StartsAt  time.Time        `json:"startsAt"`
	EndsAt    time.Time        `json:"endsAt"`
	UpdatedAt time.Time        `json:"updatedAt,omitzero"`
	CreatedBy string           `json:"createdBy"`
	Comment   string           `json:"comment"`
}

type silenceMatcher struct {
	Name    string `json:"name"`
	Value   string `json:"value"`
	IsRegex bool   `json:"isRegex"`
}

func (c *Client) witnessMatcher() silenceMatcher {
	return silenceMatcher{Name: witnessLabel, Value: fmt.Sprintf("%016x", c.cfg.Cluster)}
}

func (c *Client) tenantHash(tenant string) uint64 {
	h := fnv.New64a()
	_, _ = fmt.Fprintf(h, "%d %s", c.cfg.Cluster, tenant) // A hash takes every write.
	return h.Sum64()
}

// Testify leaves a testimony at an Alertmanager, in the name of one of the tenants that use it, and in place of the author's last.
// It posts nothing to a receiver that does not show itself to be one.
func (c *Client) Testify(ctx context.Context, destination, tenant, author string, t Testimony) error {
	if len(t.Late) > maxLateTenants {
		return fmt.Errorf("%d tenants are late, and a testimony can name %d", len(t.Late), maxLateTenants)
	}
	present, err := c.testimonies(ctx, destination, tenant)
	if err != nil {
		return err
	}
	said := statement{RulesVersion: t.RulesVersion}
	for _, late := range t.Late {
		said.Late = append(said.Late, c.tenantHash(late))
	}
	comment, _ := json.Marshal(said) // It has only numbers.
	s := silence{
		Matchers: []silenceMatcher{c.witnessMatcher()}, StartsAt: t.At, EndsAt: t.At.Add(TestimonyLifetime),
		CreatedBy: author, Comment: witnessPreamble + string(comment),
	}
	if i := slices.IndexFunc(present, func(s silence) bool { return s.CreatedBy == author }); i >= 0 {
		s.ID, s.StartsAt = present[i].ID, present[i].StartsAt
	}
	body, err := json.Marshal(s)
	if err != nil {
		return err
	}
	_, err = c.callSilences(ctx, http.MethodPost, destination, tenant, body, new(struct{}))
	return err
}

// IsVouchedFor reports whether a destination has a testimony that a tenant's groups are on time, from a node that knew of all those in the given version.
func (c *Client) IsVouchedFor(ctx context.Context, destination, tenant string, rulesVersion uint64) bool {
	if IsPager(destination) || c.cfg.Cluster == 0 {
		return false
	}
	present, _ := c.testimonies(ctx, destination, tenant) // One that cannot be read vouches for nothing.
	return slices.ContainsFunc(present, func(s silence) bool {
		var said statement
		return json.Unmarshal([]byte(strings.TrimPrefix(s.Comment, witnessPreamble)), &said) == nil &&
			said.RulesVersion >= rulesVersion && !slices.Contains(said.Late, c.tenantHash(tenant))
	})
}

// testimonies returns this cluster's that still count. Their age goes by the Alertmanager's clock, so that no node's wrong date can prolong one.
func (c *Client) testimonies(ctx context.Context, destination, tenant string) (list []silence, _ error) {
	// Another kind of receiver may answer every request, and would take a testimony for alerts.
	status, err := c.status(ctx, destination, tenant)
	if err != nil {
		return nil, err
	}
	if status.uptime == 0 {
		return nil, fmt.Errorf("%s does not say when it started, as an Alertmanager does", redact(destination))
	}
	header, err := c.callSilences(ctx, http.MethodGet, destination, tenant, nil, &list)
	if err != nil {
		return nil, err
	}
	now, err := http.ParseTime(header.Get("Date"))
	if err != nil {
		return nil, fmt.Errorf("%s does not say what time it has: %w", redact(destination), err)
	}
	return slices.DeleteFunc(list, func(s silence) bool {
		return !slices.Equal(s.Matchers, []silenceMatcher{c.witnessMatcher()}) || !s.EndsAt.After(now) || now.Sub(s.UpdatedAt).Abs() > TestimonyLifetime
	}), nil
}

func (c *Client) callSilences(ctx context.Context, method, destination, tenant string, body []byte, answer any) (http.Header, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	target, err := url.Parse(destination)
	if err != nil {
		return nil, err
	}
	target.Path = strings.TrimSuffix(target.Path, alertsPath)
	target = target.JoinPath(silencesPath)
	if method == http.MethodGet {
		parameters := target.Query()
		parameters.Set("filter", fmt.Sprintf("%s=%q", witnessLabel, c.witnessMatcher().Value))
		target.RawQuery = parameters.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, method, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("User-Agent", "Tidemark")
	request.Header.Set("X-Scope-OrgID", tenant)
	response, err := c.questions.Do(request)
	if failure, ok := errors.AsType[*url.Error](err); ok {
		failure.URL = redact(destination)
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", redact(destination), response.Status)
	}
	return response.Header, json.NewDecoder(io.LimitReader(response.Body, maxStatusBytes)).Decode(answer)
}
