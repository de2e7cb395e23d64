package core

// Event names something uncommon that a node did or met.
type Event string

// The events.
const (
	Campaigned              Event = "campaigned"
	Elected                 Event = "elected"
	CommitLearned           Event = "commit_learned_without_leader"
	LostQuorum              Event = "lost_quorum"
	TransferredToPreferred  Event = "leadership_transferred_to_preferred"
	TransferredAway         Event = "leadership_transferred_away"
	LeaderShortOfCPU        Event = "leader_short_of_cpu"
	LeaderLatencyHigh       Event = "leader_latency_high"
	LeaderTransferAborted   Event = "leadership_transfer_aborted"
	EntriesOverwritten      Event = "entries_overwritten"
	EntriesReread           Event = "entries_reread"
	EntriesWithheld         Event = "entries_withheld"
	TailRewritten           Event = "tail_rewritten"
	TailTorn                Event = "tail_torn"
	WALTrimmed              Event = "wal_trimmed"
	WALOutOfSpace           Event = "wal_out_of_space"
	SnapshotTaken           Event = "snapshot_taken"
	SnapshotFailed          Event = "snapshot_failed"
	SnapshotAhead           Event = "snapshot_ahead_of_log"
	SnapshotOffered         Event = "snapshot_offered"
	SnapshotInstalled       Event = "snapshot_installed"
	SnapshotTransferAborted Event = "snapshot_transfer_aborted"
	FilesReused             Event = "files_reused"
	MachineDamaged          Event = "machine_damaged"
	MachineHalted           Event = "machine_halted"
	MachineRebuilt          Event = "machine_rebuilt_from_log"
	LearnerAdded            Event = "learner_added"
	LearnerPromoted         Event = "learner_promoted"
	VoterDemoted            Event = "voter_demoted"
	LearnerRemoved          Event = "learner_removed"
	ReplicaDeleted          Event = "replica_deleted"
	StalePeerIgnored        Event = "stale_peer_ignored"
)

// Events lists every Event.
func Events() []Event {
	return []Event{
		Campaigned, Elected, CommitLearned, LostQuorum, TransferredToPreferred, TransferredAway, LeaderShortOfCPU, LeaderLatencyHigh, LeaderTransferAborted,
		EntriesOverwritten, EntriesReread, EntriesWithheld, TailRewritten, TailTorn, WALTrimmed, WALOutOfSpace,
		SnapshotTaken, SnapshotFailed, SnapshotAhead, SnapshotOffered, SnapshotInstalled, SnapshotTransferAborted, FilesReused,
		MachineDamaged, MachineHalted, MachineRebuilt, LearnerAdded, LearnerPromoted,
		VoterDemoted, LearnerRemoved, ReplicaDeleted, StalePeerIgnored,
	}
}
