// Package rulestatepb holds the protobuf messages of the log entries and the snapshot of a partition's rule state.
// It is generated from rulestate.proto.
package rulestatepb
