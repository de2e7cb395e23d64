package core

// Event names something uncommon that a node did or met.
type Event string

// The events.
const (
	Campaigned          Event = "campaigned"
	Elected             Event = "elected"
	CommitLearned       Event = "commit_learned_without_leader"
	LostQuorum          Event = "lost_quorum"
	HandedBack          Event = "handed_back"
	Abdicated           Event = "abdicated"
	TooSlowToLead       Event = "too_slow_to_lead"
	TooFarToLead        Event = "too_far_to_lead"
	HandoverAbandoned   Event = "handover_abandoned"
	EntriesOverwritten  Event = "entries_overwritten"
	EntriesReread       Event = "entries_reread"
	EntriesWithheld     Event = "entries_withheld"
	TailRewritten       Event = "tail_rewritten"
	TailTorn            Event = "tail_torn"
	LogTrimmed          Event = "log_trimmed"
	LogOutOfRoom        Event = "log_out_of_room"
	CheckpointTaken     Event = "checkpoint_taken"
	CheckpointFailed    Event = "checkpoint_failed"
	CheckpointAhead     Event = "checkpoint_ahead_of_log"
	CheckpointLent      Event = "checkpoint_lent"
	CheckpointInstalled Event = "checkpoint_installed"
	FetchAbandoned      Event = "fetch_abandoned"
	FilesReused         Event = "files_reused"
	MachineDamaged      Event = "machine_damaged"
	MachineHalted       Event = "machine_halted"
	MachineRebuilt      Event = "machine_rebuilt_from_log"
	LearnerAdded        Event = "learner_added"
	LearnerPromoted     Event = "learner_promoted"
	VoterDemoted        Event = "voter_demoted"
	LearnerRemoved      Event = "learner_removed"
	ReplicaDeleted      Event = "replica_deleted"
	StalePeerIgnored    Event = "stale_peer_ignored"
)

// Events lists every Event.
func Events() []Event {
	return []Event{
		Campaigned, Elected, CommitLearned, LostQuorum, HandedBack, Abdicated, TooSlowToLead, TooFarToLead, HandoverAbandoned,
		EntriesOverwritten, EntriesReread, EntriesWithheld, TailRewritten, TailTorn, LogTrimmed, LogOutOfRoom,
		CheckpointTaken, CheckpointFailed, CheckpointAhead, CheckpointLent, CheckpointInstalled, FetchAbandoned, FilesReused,
		MachineDamaged, MachineHalted, MachineRebuilt, LearnerAdded, LearnerPromoted,
		VoterDemoted, LearnerRemoved, ReplicaDeleted, StalePeerIgnored,
	}
}
