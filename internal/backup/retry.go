package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/harborlight/tidemark/internal/client"
)

const (
	// retryTimeout is how long a step is tried again, while a node fails over or refuses for load.
	retryTimeout = 5 * time.Minute
	// patience is how long a node or a store may send nothing, before that request is given up.
	patience = time.Minute
)

// An outage is an error that says nothing of the data: the cluster or the store is not answering as it should.
// It ends a restore, since every later step would wait as long and fail as well.
type outage struct{ error }

func (o outage) Unwrap() error { return o.error }

func outageIf(err error) error {
	if err == nil {
		return nil
	}
	return outage{err}
}

// persist makes a request that is safe to repeat, until the cluster answers it. Its error is an outage,
// unless the cluster has refused this request in particular.
func persist(ctx context.Context, what string, request func() error) error {
	return outageUnlessRefused(what, retry(ctx, request))
}

func outageUnlessRefused(what string, err error) error {
	switch client.StatusOf(err) {
	case http.StatusBadRequest, http.StatusConflict, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		return err
	}
	if err != nil {
		return outage{fmt.Errorf("%s: %w", what, err)}
	}
	return nil
}

// call is persist for a request whose answer is read whole.
func call(ctx context.Context, c client.Cluster, method, path string, body []byte, headers ...string) (answer []byte, _ error) {
	err := persist(ctx, method+" "+path, func() (err error) {
		answer, err = callOnce(ctx, c, method, path, body, headers...)
		return err
	})
	return answer, err
}

func callOnce(ctx context.Context, c client.Cluster, method, path string, body []byte, headers ...string) ([]byte, error) {
	answer, err := client.UnlessStalled(ctx, patience, func(ctx context.Context) (io.ReadCloser, error) {
		return c.Open(ctx, method, path, body, headers...)
	})
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(answer)
}

// send is call for a change whose answer does not matter.
func send(ctx context.Context, to client.Cluster, method, path string, body []byte, headers ...string) error {
	_, err := call(ctx, to, method, path, body, headers...)
	return err
}

// sendVerbatim is send for what a cluster has once stored, which no limit of its tenant may then keep out.
func sendVerbatim(ctx context.Context, to client.Cluster, method, path string, body []byte, headers ...string) error {
	return send(ctx, to, method, path, body, append(headers, client.Verbatim()...)...)
}

// get is call for a question whose answer is JSON. It is verbatim, so that no tenant is billed for it.
func get(ctx context.Context, from client.Cluster, path string, answer any) error {
	data, err := call(ctx, from, http.MethodGet, path, nil, client.Verbatim()...)
	if err != nil {
		return err
	}
	return decodeAnswer(from, data, answer)
}

func decodeAnswer(from client.Cluster, data []byte, answer any) error {
	if err := json.Unmarshal(data, answer); err != nil {
		return outage{fmt.Errorf("%s does not answer as Tidemark does: %w", from.URL, err)}
	}
	return nil
}

func retry(ctx context.Context, try func() error) error {
	return client.Retry(ctx, retryTimeout, nil, try)
}

// pathSegment also escapes a name that is only dots, which a server would take for a step along the path.
func pathSegment(name string) string {
	if strings.Trim(name, ".") == "" {
		return strings.ReplaceAll(name, ".", "%2E")
	}
	return url.PathEscape(name)
}
