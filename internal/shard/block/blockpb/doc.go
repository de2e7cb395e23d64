// Package blockpb is the encoding of a partition's list of blocks, in log entries and in snapshots.
package blockpb
