// Package rulestate is the replicated memory of the rule groups that live on one partition.
package rulestate

// A Ledger is the rule state of one partition. It is safe for concurrent reads beside Apply.
type Ledger struct{}

// New returns an empty ledger.
func New() *Ledger { return &Ledger{} }

// Restore returns the ledger that Snapshot encoded. An empty snapshot is an empty ledger.
func Restore(snapshot []byte) (*Ledger, error) { return New(), nil }

// Snapshot encodes the whole ledger.
func (l *Ledger) Snapshot() []byte { return nil }

// Apply applies one log entry and returns its outcome. It keeps no part of entry.
func (l *Ledger) Apply(entry []byte) any { return nil }
