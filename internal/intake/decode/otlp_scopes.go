package decode

import (
	"slices"
)

var scopePrefix, scopeName, scopeVersion = []byte("otel_scope_"), []byte("otel_scope_name"), []byte("otel_scope_version")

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
	d.noteScope(message)
	if d.b.rules.ScopeLabels {
		if err := each(message, 1, d.readScope); err != nil {
			return err
		}
	}
	return each(message, 2, d.metric)
}

// readScope leaves out a scope's version unless the tenant asks for it, or else each upgrade of a library would rename
// its series.
func (d *otlpDecoder) readScope(scope []byte) error {
	d.scope.reset()
	if err := each(scope, 3, func(attribute []byte) error { return d.scope.add(attribute, d.b) }); err != nil {
		return err
	}
	name, version, err := nameAndVersion(scope)
	withVersion := d.labelsVersion(name)
	d.scope.pairs = slices.DeleteFunc(d.scope.pairs, func(p pair) bool {
		return string(p.name) == "name" || withVersion && string(p.name) == "version"
	})
	for i, p := range d.scope.pairs {
		d.scope.pairs[i].name = slices.Concat(scopePrefix, p.name)
	}
	d.scope.pairs = append(d.scope.pairs, pair{scopeName, name})
	if withVersion {
		d.scope.pairs = append(d.scope.pairs, pair{scopeVersion, version})
	}
	d.names.labels(&d.scope)
	return err
}
