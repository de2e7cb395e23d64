package access

import (
	"crypto/subtle"
	"strings"
)

// secretLength is the least length of what crypto/rand.Text returns.
const secretLength = 26

// mayBeForgotten reports whether a token has the form of an issued one, and the node cannot be sure that it never was.
func (a *Authorizer) mayBeForgotten(offered string) bool {
	if a.adminHash == nil || a.MayHaveForgotten == nil {
		return false
	}
	if id, ok := idOf(offered); !ok || !a.MayHaveForgotten(id) {
		return false
	}
	return subtle.ConstantTimeCompare(hash(offered), a.adminHash) == 0
}

// idOf returns a token's ID, and whether the token has the form of an issued one.
func idOf(offered string) (id string, ok bool) {
	unprefixed, prefixed := strings.CutPrefix(offered, prefix)
	id, secret, _ := strings.Cut(unprefixed, "_")
	return id, prefixed && len(id) == idLength && len(secret) >= secretLength
}
