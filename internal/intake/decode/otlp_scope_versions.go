package decode

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/tenant"
)

// Before cluster version 11, a scope's version was a label only where one resource of a request had that scope in several.
// Tenants of that time have stored series by those names, and keep them unless they choose otherwise.

// scopeVersions says in which versions a resource has a scope.
type scopeVersions struct {
	last    uint64 // a hash
	several bool
}

// findVersions fills d.versions from a ResourceMetrics.
func (d *otlpDecoder) findVersions(message []byte) error {
	if !d.b.rules.ScopeLabels || d.b.rules.ScopeVersions != tenant.ScopeVersionIfSeveral {
		return nil
	}
	// Clearing a map costs as much as it has ever held.
	const bytesPerScope, mostKept = 64, 64
	if d.versions == nil || len(d.versions) > mostKept {
		d.versions = map[uint64]scopeVersions{}
	}
	clear(d.versions)
	return each(message, 2, func(metrics []byte) error {
		return each(metrics, 1, func(scope []byte) error {
			name, version, err := nameAndVersion(scope)
			key, hash := xxh3.Hash(name), xxh3.Hash(version)
			earlier, seen := d.versions[key]
			d.versions[key] = scopeVersions{hash, earlier.several || seen && earlier.last != hash}
			d.b.fits(bytesPerScope * len(d.versions))
			return cmp.Or(err, d.b.err)
		})
	})
}

// labelsVersion reports whether a scope of the current resource has its version as a label.
func (d *otlpDecoder) labelsVersion(name []byte) bool {
	return d.b.rules.ScopeVersions == tenant.ScopeVersionAlways || (len(d.versions) > 0 && d.versions[xxh3.Hash(name)].several)
}
