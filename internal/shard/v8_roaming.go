package shard

import "github.com/harborlight/tidemark/internal/shard/seriestable"

// ForgetRoaming clears every series' roaming score. At cluster version 8 that counted changes of node, not of source.
func (sh *Shard) ForgetRoaming() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for slot := range sh.table.All() {
		sh.table.Edit(slot, func(trail *seriestable.Trail) { trail.Habits = seriestable.NewHabits(trail.Habits.Sender(), 0) })
	}
}
