package query

// SandboxEverything has all of the engine's work done in child processes, however small.
func (e *Engine) SandboxEverything() { e.sandboxes.always = true }

// Hold takes bytes of a tenant's share of memory for good.
func (e *Engine) Hold(tenant string, bytes int64) error { return e.memory.Lease(tenant).Grow(bytes) }
