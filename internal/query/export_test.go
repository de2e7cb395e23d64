package query

// SandboxEverything has all of the engine's work done in child processes, however small.
func (e *Engine) SandboxEverything() { e.sandboxes.always = true }

// Hold takes bytes of a tenant's share of memory for good.
func (e *Engine) Hold(tenant string, bytes int64) error { return e.memory.Lease(tenant).Grow(bytes) }

// CacheEverything makes the engine cache even the smallest answers. It must come before any query.
func (e *Engine) CacheEverything() { e.worthCaching = func(int64, int64) bool { return true } }

// KeepEveryScan makes even the smallest scans stand. It must come before any query.
func (e *Engine) KeepEveryScan() { e.worthStanding = func(int64, int64) bool { return true } }

// KeepNoScan lets no scan stand.
func (e *Engine) KeepNoScan() { e.worthStanding = func(int64, int64) bool { return false } }
