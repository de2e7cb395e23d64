package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"
)

// What a backfill and a node tell each other.
const (
	// RuleOutputHeader says that the points are a recording rule's, which the tenant's rules for senders do not apply to.
	RuleOutputHeader = "X-Tidemark-Rule-Output"
	// NotesHeader marks each answer for a tenant's notes, and of remote read, so that an import knows Tidemark from other servers.
	// Remote read gives "false" if the tenant has none.
	NotesHeader = "X-Tidemark-Notes"
	// DroppedHeader counts the points that the tenant's metric_relabel_configs took out, which is no error to a sender.
	DroppedHeader = "X-Tidemark-Points-Dropped"
	// StoredHeader counts the points that were stored, which a request that gets 400 may have too.
	StoredHeader = "X-Tidemark-Points-Stored"
	// ConflictingHeader counts the points for whose times their series have other values already.
	ConflictingHeader = "X-Tidemark-Points-Conflicting"
)

// ErrDropped is the Reason of points that DroppedHeader counts.
var ErrDropped = errors.New("the tenant's metric_relabel_configs drop their series")

// A Receipt says what has become of the points of some requests.
type Receipt struct {
	Stored, LeftOut int64
	// Conflicting counts those of LeftOut that ConflictingHeader does.
	Conflicting int64
	// Reason is why the first of those were left out.
	Reason error
}

// Add counts another request.
func (r *Receipt) Add(other Receipt) {
	r.Stored, r.LeftOut = r.Stored+other.Stored, r.LeftOut+other.LeftOut
	r.Conflicting += other.Conflicting
	if r.Reason == nil {
		r.Reason = other.Reason
	}
}

// Shortfall is nil if the cluster took every point as it was sent.
func (r Receipt) Shortfall() error {
	if r.Reason == nil {
		return nil
	}
	return fmt.Errorf("%d of %d points are not stored: %w", r.LeftOut, r.Stored+r.LeftOut, r.Reason)
}

// Backfill sends a remote write request of so many points, compressed with Snappy. They hold no watermark, and yield to
// live ones. Points that the cluster will never take are no error: the receipt counts them.
func (c Cluster) Backfill(ctx context.Context, request []byte, points int64, headers ...string) (Receipt, error) {
	answer, err := c.Do(ctx, http.MethodPost, "/api/v1/write", request, append(headers,
		"Content-Type", "application/x-protobuf", "Content-Encoding", "snappy", "X-Tidemark-Backfill", "true")...)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Status == http.StatusBadRequest {
		stored := countIn(refusal.Header, StoredHeader)
		return Receipt{Stored: stored, LeftOut: points - stored, Conflicting: countIn(refusal.Header, ConflictingHeader), Reason: refusal}, nil
	}
	if err != nil {
		return Receipt{}, err
	}
	_ = answer.Body.Close() // It is empty.
	if dropped := countIn(answer.Header, DroppedHeader); dropped > 0 {
		return Receipt{Stored: points - dropped, LeftOut: dropped, Reason: ErrDropped}, nil
	}
	return Receipt{Stored: points}, nil
}

func countIn(h http.Header, name string) int64 {
	count, _ := strconv.ParseInt(h.Get(name), 10, 64) // An answer without the header counts none.
	return count
}
