package bench

// reshard widens the largest tenant, as the cluster does when one has outgrown its partitions.
func (a *scenarioRun) reshard() error {
	id := a.fleet.Tenants[0].ID
	own, err := a.system.partitionsOf(a.ctx, id)
	if err != nil {
		return err
	}
	return a.system.configure(a.ctx, id, settings{"partitions": 4 * len(own)})
}
