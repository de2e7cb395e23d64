package backupapi

import (
	"net/http"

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
