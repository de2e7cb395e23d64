// Package watermarkpb holds the protobuf messages of the log entries and the snapshot of a partition's watermarks.
// It is generated from watermark.proto.
package watermarkpb
