package scheduler

import "context"

// RunWhole runs background work that cannot pause, such as parsing a rule group, in one turn. That is the turn of a large job,
// for which no small query waits, and the tenant is charged for all that it takes. It fails only if the context ends.
func (s *Scheduler) RunWhole(ctx context.Context, tenant string, work func()) error {
	const largeJob = 8 // turns
	job := s.NewJob(tenant, true)
	job.Expect(largeJob)
	turn, err := job.Begin(ctx)
	defer turn.End()
	if err == nil {
		work()
	}
	return err
}
