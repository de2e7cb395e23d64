package heartbeat

import "github.com/harborlight/tidemark/internal/prefetch"

// Prefetch begins to fetch what ending the request will need.
func (r Request) Prefetch() { prefetch.Object(r.active) }
