package query

// SandboxEverything has all of the engine's work done in child processes, however small.
func (e *Engine) SandboxEverything() { e.sandboxes.always = true }
