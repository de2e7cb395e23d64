package promapi

import (
	"time"

	"github.com/harborlight/tidemark/internal/query"
)

// A boundedDoubt is an error of Config.Doubt that leaves a selector right if that looks back far enough.
type boundedDoubt interface {
	ConcernsWindow(time.Duration) bool
}

// concerns reports whether a doubt of the present, which may be nil, is one of an expression that has been evaluated.
func concerns(doubt error, expr string, o query.Options) bool {
	if bounded, ok := doubt.(boundedDoubt); ok {
		window, reads := query.ShortestWindow(expr, o)
		return reads && bounded.ConcernsWindow(window)
	}
	return doubt != nil
}
