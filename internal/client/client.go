// Package client calls a cluster's HTTP API, for the commands that are clients like any other.
//
// Every answer but 2xx becomes a [Refusal] in the node's own words. Nothing is tried again, except by [Retry].
package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/harborlight/tidemark/internal/outbound"
)

// Cluster is any node of a cluster, and who is calling it. Only URL is needed.
type Cluster struct {
	URL, Tenant, Token string
	// Transport replaces the default one, if it is set.
	Transport http.RoundTripper
}

// As returns c for another tenant.
func (c Cluster) As(tenant string) Cluster {
	c.Tenant = tenant
	return c
}

// RoundTripper returns the transport that c's calls go by. The commands' tests put their server in the default client.
func (c Cluster) RoundTripper() http.RoundTripper {
	return cmp.Or(c.Transport, http.DefaultClient.Transport, outbound.Shared())
}

// A Refusal is an answer other than 2xx.
type Refusal struct {
	Status  int
	Message string
	Header  http.Header
}

func (r *Refusal) Error() string { return fmt.Sprintf("%s (HTTP %d)", r.Message, r.Status) }

// StatusOf returns the status of the Refusal in err, or 0.
func StatusOf(err error) int {
	if r, ok := errors.AsType[*Refusal](err); ok {
		return r.Status
	}
	return 0
}

// Open sends a request with alternating header names and values, and returns the body of the answer.
func (c Cluster) Open(ctx context.Context, method, path string, body []byte, headers ...string) (io.ReadCloser, error) {
	resp, err := c.Do(ctx, method, path, body, headers...)
	if err != nil {
		return nil, err
	}
	return resp.Body, nil
}

// Do is Open for a caller that also needs the headers of the answer.
func (c Cluster) Do(ctx context.Context, method, path string, body []byte, headers ...string) (*http.Response, error) {
	return c.do(ctx, checkRedirect, method, path, body, headers...)
}

type redirectPolicy = func(next *http.Request, before []*http.Request) error

func (c Cluster) do(ctx context.Context, redirects redirectPolicy, method, path string, body []byte, headers ...string) (*http.Response, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	c.Identify(req.Header)
	caller := http.Client{Transport: c.RoundTripper(), CheckRedirect: redirects}
	resp, err := caller.Do(req)
	if errors.As(err, new(x509.UnknownAuthorityError)) {
		return nil, fmt.Errorf("%w; if your own authority signed it, name that authority's file in SSL_CERT_FILE", err)
	} else if err != nil {
		return nil, fmt.Errorf("cannot reach Tidemark; is --url right? %w", err)
	}
	if resp.StatusCode/100 == 2 {
		return resp, nil
	}
	defer resp.Body.Close()
	refusal := RefusalOf(resp)
	if refusal.Status == http.StatusUnauthorized && c.Token == "" {
		return nil, fmt.Errorf("%w; give --token, or set TIDEMARK_TOKEN", refusal)
	}
	return nil, refusal
}

// checkRedirect refuses a redirect that turns a change into a GET, whose 200 would be taken for the change's.
func checkRedirect(next *http.Request, before []*http.Request) error {
	const mostRedirects = 10
	switch method := before[0].Method; {
	case next.Method != method:
		return fmt.Errorf("a redirect to this address would turn the %s into a %s, so nothing was changed", method, next.Method)
	case len(before) >= mostRedirects:
		return errors.New("there are too many redirects")
	}
	return nil
}

// Identify adds the headers that say who is calling.
func (c Cluster) Identify(h http.Header) {
	if c.Tenant != "" {
		h.Set("X-Scope-OrgID", c.Tenant)
	}
	if c.Token != "" {
		h.Set("Authorization", "Bearer "+c.Token)
	}
}

// RefusalOf reads an answer other than 2xx.
func RefusalOf(resp *http.Response) *Refusal {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 64<<10))
	var envelope struct{ Error string }
	_ = json.Unmarshal(text, &envelope)       // A proxy may answer in plain text.
	_ = json.Unmarshal(text, &envelope.Error) // Alertmanager's API answers with a bare string.
	return &Refusal{resp.StatusCode, cmp.Or(envelope.Error, string(bytes.TrimSpace(text))), resp.Header}
}

// Send is Open for an answer that is read whole.
func (c Cluster) Send(ctx context.Context, method, path string, body []byte, headers ...string) ([]byte, error) {
	answer, err := c.Open(ctx, method, path, body, headers...)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// Call sends a request, if there is one, as JSON, and decodes the answer.
func (c Cluster) Call(ctx context.Context, method, path string, request, answer any) (err error) {
	var data []byte
	var headers []string
	if request != nil {
		headers = []string{"Content-Type", "application/json"}
		data, err = json.Marshal(request)
		if err != nil {
			return err
		}
	}
	data, err = c.Send(ctx, method, path, data, headers...)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, answer); err != nil {
		return fmt.Errorf("%s does not answer as Tidemark does: %w", c.URL, err)
	}
	return nil
}

// Get is Call for a GET.
func (c Cluster) Get(ctx context.Context, path string, answer any) error {
	return c.Call(ctx, http.MethodGet, path, nil, answer)
}

// GetAll returns the items of a list, following each page's Link header to the next.
func GetAll[T any](ctx context.Context, c Cluster, path string) ([]T, error) {
	all := []T{}
	for path != "" {
		resp, err := c.Do(ctx, http.MethodGet, path, nil)
		if err != nil {
			return nil, err
		}
		var page []T
		err = json.NewDecoder(resp.Body).Decode(&page)
		_ = resp.Body.Close()
		if err != nil {
			return nil, fmt.Errorf("%s does not answer as Tidemark does: %w", c.URL, err)
		}
		all = append(all, page...)
		path, _, _ = strings.Cut(strings.TrimPrefix(resp.Header.Get("Link"), "<"), ">")
	}
	return all, nil
}

// EditedAtHeader comes with a rule group from a restore, and has the Unix milliseconds of an edit that a recovery has lost.
const EditedAtHeader = "X-Tidemark-Edited-At"

// SupersededHeader, with that, says that the group has been changed again since, and stays as it is.
const SupersededHeader = "X-Tidemark-Superseded"

// RestoredUntilHeader comes with a skip from a restore, and has the Unix milliseconds before which that has brought a group's records.
const RestoredUntilHeader = "X-Tidemark-Restored-Until"

// Verbatim returns the headers that mark a request as a restore's.
func Verbatim() []string {
	return []string{"X-Tidemark-Backfill", "true", "X-Tidemark-Verbatim", "true"}
}
