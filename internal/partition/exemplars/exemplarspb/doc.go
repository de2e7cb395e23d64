// Package exemplarspb holds the protobuf messages of the exemplar store. It is generated from exemplars.proto.
package exemplarspb
