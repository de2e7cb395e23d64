package decode

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

var scopePrefix, scopeName, scopeVersion = []byte("otel_scope_"), []byte("otel_scope_name"), []byte("otel_scope_version")

// scopeVersions says in which versions a resource has a scope.
type scopeVersions struct {
	last    uint64 // a hash
	several bool
}

// findVersions fills d.versions from a ResourceMetrics.
func (d *otlpDecoder) findVersions(message []byte) error {
	if !d.b.rules.ScopeLabels {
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

func nameAndVersion(scope []byte) (name, version []byte, _ error) {
	f := fields{rest: scope}
	for f.next() {
		switch f.tag {
		case 1<<3 | wireBytes:
			name = f.bytes
		case 2<<3 | wireBytes:
			version = f.bytes
		default:
			f.skip(1, 2)
		}
	}
	return name, version, f.err
}

func (d *otlpDecoder) scopeMetrics(message []byte) error {
	d.scope.reset()
	d.sharing = untried
	if d.b.rules.ScopeLabels {
		if err := each(message, 1, d.readScope); err != nil {
			return err
		}
	}
	return each(message, 2, d.metric)
}

// readScope leaves out a scope's version unless its resource has several, or else each upgrade of a library would rename
// its series.
func (d *otlpDecoder) readScope(scope []byte) error {
	d.scope.reset()
	if err := each(scope, 3, func(attribute []byte) error { return d.scope.add(attribute, d.b) }); err != nil {
		return err
	}
	name, version, err := nameAndVersion(scope)
	several := d.versions[xxh3.Hash(name)].several
	d.scope.pairs = slices.DeleteFunc(d.scope.pairs, func(p pair) bool {
		return string(p.name) == "name" || several && string(p.name) == "version"
	})
	for i, p := range d.scope.pairs {
		d.scope.pairs[i].name = slices.Concat(scopePrefix, p.name)
	}
	d.scope.pairs = append(d.scope.pairs, pair{scopeName, name})
	if several {
		d.scope.pairs = append(d.scope.pairs, pair{scopeVersion, version})
	}
	d.names.labels(&d.scope)
	return err
}
