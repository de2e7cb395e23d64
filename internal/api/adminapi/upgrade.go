package adminapi

import (
	"net/http"

	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
	"github.com/harborlight/tidemark/internal/cluster/statuspoll"
	"github.com/harborlight/tidemark/internal/release"
)

// Upgrade is the answer of GET /admin/upgrade and POST /admin/upgrade/finalize.
type Upgrade struct {
	// ClusterVersion is the version whose formats the nodes write.
	ClusterVersion release.Version `json:"cluster_version"`
	// NewestVersion is the newest that any node supports.
	NewestVersion release.Version `json:"newest_version"`
	Stage         Stage           `json:"stage"`
	// WaitingFor has the URLs of the nodes that keep the upgrade at its stage.
	WaitingFor []string `json:"waiting_for,omitempty"`
}

// A Stage says how far an upgrade has come.
type Stage string

// The stages, in order. Nodes can go back to the release before during the first two.
const (
	Mixed       Stage = "mixed"       // only some nodes support a newer version
	Unfinalized Stage = "unfinalized" // all do
	Finalizing  Stage = "finalizing"  // some have yet to confirm it
	Finalized   Stage = "finalized"   // no node supports a newer version than the cluster's
)

func describeUpgrade(versions catalog.Versions, members []catalog.Member) Upgrade {
	u := Upgrade{ClusterVersion: versions.Current, NewestVersion: versions.Target}
	for _, m := range members {
		u.NewestVersion = max(u.NewestVersion, m.Supports.Newest)
	}
	var older, unconfirmed []string
	for _, m := range members {
		if m.Supports.Newest < u.NewestVersion {
			older = append(older, m.URL)
		}
		if m.Confirmed < versions.Target {
			unconfirmed = append(unconfirmed, m.URL)
		}
	}
	switch {
	case versions.Current < versions.Target:
		u.Stage = Finalizing
		u.WaitingFor = unconfirmed
	case versions.NeedsFullStop():
		// The nodes finalize by themselves, and already cannot go back.
		u.Stage = Finalizing
		u.WaitingFor = older
	case older != nil:
		u.Stage = Mixed
		u.WaitingFor = older
	case versions.Current < u.NewestVersion:
		u.Stage = Unfinalized
	default:
		u.Stage = Finalized
	}
	return u
}

func (s server) currentUpgrade() Upgrade {
	return describeUpgrade(s.catalog.Versions(), s.catalog.Members())
}

func (s server) upgrade(w http.ResponseWriter, r *http.Request, _ string) {
	_ = s.refresh(r.Context())
	rest.JSON(w, http.StatusOK, s.currentUpgrade())
}

// finalize refuses while a node is not ready. That would be safe, but the new release may be the reason, and the way
// back would be closed just when it is needed.
func (s server) finalize(w http.ResponseWriter, r *http.Request, _ string) {
	if err := s.catalog.Sync(r.Context()); err != nil {
		rest.Fail(w, http.StatusServiceUnavailable, "%v", err)
		return
	}
	u := s.currentUpgrade()
	switch u.Stage {
	case Mixed:
		rest.Fail(w, http.StatusConflict, "%s still runs an older release; upgrade it or remove it first", u.WaitingFor[0])
		return
	case Unfinalized:
		reports := s.pollStatus(r.Context(), statuspoll.Request{})
		for _, m := range s.catalog.Members() {
			if !reports[m.ID].Ready {
				rest.Fail(w, http.StatusConflict, "%s is down or not ready; bring it back or remove it first", m.URL)
				return
			}
			if reports[m.ID].LacksExternalURL {
				rest.Fail(w, http.StatusConflict, "%s %s", m.URL, bootstrap.NoExternalURL)
				return
			}
		}
		if err := s.checkBucket(r.Context()); err != nil {
			rest.Fail(w, http.StatusConflict, "version %d could not seal into the bucket, so nothing has changed: %v",
				u.NewestVersion, err)
			return
		}
		if !changed(w, s.catalog.Finalize(r.Context(), u.NewestVersion, s.date.Now())) {
			return
		}
	}
	rest.JSON(w, http.StatusOK, s.currentUpgrade())
}
