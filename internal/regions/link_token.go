package regions

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// A standby's nodes keep the link's token on their disks. So it is not the administrator's that the operator has given, but one that
// was made with that, and can only copy and have tenants yield. It expires with its maker, and is suspended if that is revoked.

const (
	tokensPath   = "/admin/tokens"
	standbyScope = "standby"
)

// setLink takes the answer to the operator's token. A cluster before version 12 has no lesser one to give.
func (f *Follower) setLink(ctx context.Context, link catalog.Link, hello Hello) error {
	c, given := f.cfg.Catalog, hello.Caller
	if link.Token == "" || given == nil || (len(given.Scopes) == 1 && given.Scopes[0] == standbyScope) {
		return c.ChangeRegions(ctx, catalog.RegionChange{Follow: &link})
	}
	asking, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	asAdmin, name := f.clientOf(link.URL, link.Token), fmt.Sprintf("standby %016x", uint64(c.Cluster().ID))
	var former *catalog.Token
	if old := c.Link(); old != nil && old.Cluster == link.Cluster {
		link.Token = old.Token
		if hello, err := f.greet(asking, link); err == nil && hello.Caller != nil && hello.Caller.Name == name {
			former = hello.Caller
		}
	}
	if former != nil && former.MadeBy == given.ID {
		return c.ChangeRegions(ctx, catalog.RegionChange{Follow: &link})
	}
	grant := map[string]any{"name": name, "scopes": []string{standbyScope}}
	if given.ExpiresAt != 0 {
		// The margin is for the two clusters' clocks.
		life := time.UnixMilli(given.ExpiresAt).Sub(f.cfg.Clock.Now()) - time.Minute
		grant["expires_in"] = fmt.Sprintf("%ds", max(life/time.Second, 1))
	}
	var issued struct {
		Token string `json:"token"`
	}
	if err := asAdmin.Call(asking, http.MethodPost, tokensPath, grant, &issued); err != nil {
		return refusef("%s has not given this cluster a token of its own: %s", link.URL, explain(err))
	}
	link.Token = issued.Token
	err := c.ChangeRegions(ctx, catalog.RegionChange{Follow: &link})
	if err == nil && former != nil {
		_, _ = asAdmin.Send(asking, http.MethodDelete, tokensPath+"/"+former.ID, nil) // If this fails, it stays in the list, under its name.
	}
	return err
}
