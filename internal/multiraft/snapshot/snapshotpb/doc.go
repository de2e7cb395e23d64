// Package snapshotpb holds the encoding of a snapshot's manifest.
// The code is generated from snapshot.proto by "make proto".
package snapshotpb
