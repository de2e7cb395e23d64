package forward

// A message has the batches of many tenants, and an intake sends a batch on to the next leader when one dies. So a
// panic must fail only the batches that were being worked on, or one write would end a majority of the nodes.

// contain runs work for a tenant, or for several if the name is empty. If that panics, it returns the ack that says so.
func (h *AppendHandler) contain(tenant string, work func()) *Ack {
	err := h.cfg.Guard.Contain("write", tenant, func() error {
		work()
		return nil
	})
	if err == nil {
		return nil
	}
	// The input is not known to be invalid, so it may be sent again. To call the partition unavailable would hold up other tenants.
	return &Ack{Outcome: Throttled, Detail: err.Error()}
}

// workOn runs a step of an expected proposal, and fails its batches if that panics. Every goroutine that works on
// batches starts here. The step must end the proposal, or pass it on, as the last thing that it does.
func (h *AppendHandler) workOn(batches []admittedBatch, r *reply, step func()) {
	var tenant string
	if len(batches) == 1 {
		tenant = batches[0].holder.Tenant
	}
	if ack := h.contain(tenant, step); ack != nil {
		h.finish(batches, *ack, r)
	}
}

// finish ends an expected proposal with one ack for all its batches, and gives back what they hold.
func (h *AppendHandler) finish(batches []admittedBatch, ack Ack, r *reply) {
	h.release(batches)
	r.complete(batches, ack, nil)
}
