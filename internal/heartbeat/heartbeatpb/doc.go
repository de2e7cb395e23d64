// Package heartbeatpb holds the protobuf messages by which nodes send heartbeats and ask for watermarks.
// It is generated from heartbeat.proto.
package heartbeatpb
