package client

import (
	"context"
	"errors"
	"math"
	"net/http"
	"strconv"
	"time"
)

// RetainedFromHeader comes with a tenant's settings. It has the time of the oldest point that the cluster would serve,
// in Unix milliseconds, or math.MinInt64 while the node cannot tell. The date less the retention is not that time,
// since a long stop does not count.
const RetainedFromHeader = "X-Tidemark-Retained-From"

// RetainedFrom asks for that time, at a path that gives a tenant's settings.
func (c Cluster) RetainedFrom(ctx context.Context, path string) (oldest int64, _ error) {
	const patience = time.Minute
	err := Retry(ctx, patience, nil, func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		answer, err := c.Do(ctx, http.MethodGet, path, nil)
		if err != nil {
			return err
		}
		defer answer.Body.Close()
		said := answer.Header.Get(RetainedFromHeader)
		if said == "" {
			return errors.New("the node does not say how far back the tenant's retention reaches; it needs release 0.4.0 or later")
		}
		if oldest, err = strconv.ParseInt(said, 10, 64); oldest == math.MinInt64 {
			return errors.New("the node cannot tell yet how far back the tenant's retention reaches")
		}
		return err
	})
	return oldest, err
}
