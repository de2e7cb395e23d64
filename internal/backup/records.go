package backup

// noteRecords takes a tenant of which the cluster has refused points. After a recovery its rules go on at once, and record
// the lost time without its points (bug T233). Those values stay, since a difference from the backup does not prove them
// wrong: the team may have corrected the backup's.
func (r *restore) noteRecords(id string) {
	isOfBucket := r.Archives == nil
	isAfterRecovery := r.mayHaveLostDocuments() || (isOfBucket && r.here.recoveredAt != 0)
	if isAfterRecovery && r.lineages[id].isSame && len(r.here.RuleGroups[id]) > 0 {
		r.leaveOut("the mending of what the rules of tenant %s may have recorded without the points that the recovery lost; "+
			"the cluster's values stay (see \"What is recorded after a recovery\" in docs/backup.md)", id)
	}
}
