package backup

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/tidemark/internal/clock"
)

// patience is how long a step is tried again, while a node fails over or refuses for load.
const patience = 5 * time.Minute

// Cluster is any node of a cluster, and an administrator's token if it needs one.
type Cluster struct{ URL, Token string }

// A final error would only come again.
type final struct{ error }

// open sends a request with alternating header names and values, and returns the body of a 2xx answer.
func (c Cluster) open(ctx context.Context, method, path string, body []byte, headers ...string) (io.ReadCloser, error) {
	req, err := http.NewRequestWithContext(ctx, method, c.URL+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	// The files are compressed already.
	req.Header.Set("Accept-Encoding", "identity")
	for pair := range slices.Chunk(headers, 2) {
		req.Header.Set(pair[0], pair[1])
	}
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode/100 == 2 {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	why, _ := io.ReadAll(io.LimitReader(resp.Body, 4<<10))
	if err = fmt.Errorf("%s %s: %s: %s", method, req.URL, resp.Status, bytes.TrimSpace(why)); resp.StatusCode/100 == 4 {
		err = final{err}
	}
	return nil, err
}

func (c Cluster) get(ctx context.Context, path string, into any) error {
	body, err := c.open(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(into)
}

// send makes a change that is safe to repeat, until the cluster takes it.
func (c Cluster) send(ctx context.Context, method, path string, body []byte, headers ...string) error {
	return retry(ctx, func(int) error {
		answer, err := c.open(ctx, method, path, body, headers...)
		if err == nil {
			_, _ = io.Copy(io.Discard, answer) // Only so that the connection is used again.
			err = answer.Close()
		}
		return err
	})
}

func retry(ctx context.Context, try func(attempt int) error) error {
	for attempt, began := 0, time.Now(); ; attempt++ {
		err := try(attempt)
		if err == nil || errors.As(err, new(final)) || time.Since(began) > patience {
			return err
		}
		if !clock.Sleep(ctx, min(time.Duration(attempt)*100*time.Millisecond, 2*time.Second)) {
			return err
		}
	}
}
