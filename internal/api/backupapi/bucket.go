package backupapi

import (
	"context"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/bucket"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

type bucketAddress struct {
	URL string `json:"url"`
}

func (s server) getBucket(w http.ResponseWriter, r *http.Request, _ string) {
	if err := s.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v; try again", err)
		return
	}
	rest.JSON(w, http.StatusOK, bucketAddress{s.catalog.Bucket()})
}

func (s server) setBucket(w http.ResponseWriter, r *http.Request, _ string) {
	var to bucketAddress
	err := rest.ReadJSON(w, r, &to)
	if err == nil {
		_, err = bucket.ParseAddress(to.URL)
	}
	if err != nil {
		rest.Fail(w, http.StatusBadRequest, "%v", err)
		return
	}
	if err := s.catalog.Apply(r.Context(), catalog.Change{SetBucket: &catalog.SetBucket{URL: to.URL}}); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v; try again", err)
		return
	}
	rest.JSON(w, http.StatusOK, to)
}

// A BucketCheck is the answer of GET /admin/bucket/check.
type BucketCheck struct {
	// Error is empty if the node has no bucket, or if that has worked at any time since the node started.
	Error string `json:"error,omitempty"`
}

func (s server) checkBucket(w http.ResponseWriter, r *http.Request, _ string) {
	ctx, cancel := context.WithTimeout(r.Context(), 5*time.Second)
	defer cancel()
	var check BucketCheck
	if s.blocks.HasBucket() {
		if err := s.blocks.CheckFit(ctx); err != nil {
			check.Error = err.Error()
		}
	}
	rest.JSON(w, http.StatusOK, check)
}
