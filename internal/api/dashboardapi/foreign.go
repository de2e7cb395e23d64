package dashboardapi

import (
	"encoding/json"
	"errors"
	"slices"
)

var errGrafanas = errors.New("this is Grafana's JSON, and not Tidemark's; convert it with Dashboards, Import in the UI, " +
	"and copy the result from the dashboard's Settings")

// isGrafanas reports whether a dashboard's JSON is one of Grafana's exports, of any version. Those must go through the
// UI's import, which lists what it leaves out.
func isGrafanas(text []byte) bool {
	type panel struct{ GridPos, Span json.RawMessage }
	var d struct {
		SchemaVersion, Elements json.RawMessage
		Panels                  []panel
		Rows                    []struct{ Panels []panel }
	}
	_ = json.Unmarshal(text, &d) // It skips a field of another type, and reads the others.
	for _, row := range d.Rows {
		d.Panels = append(d.Panels, row.Panels...)
	}
	isForeign := func(p panel) bool { return p.GridPos != nil || p.Span != nil }
	return d.SchemaVersion != nil || d.Elements != nil || slices.ContainsFunc(d.Panels, isForeign)
}
