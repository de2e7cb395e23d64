// Package partitionpb holds the protobuf messages of a partition's snapshot and of its control entries.
// It is generated from partition.proto.
package partitionpb
