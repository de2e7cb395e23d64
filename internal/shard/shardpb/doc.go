// Package shardpb is the encoding of the header of a shard's snapshot.
package shardpb
