// Package dashboardpb holds the protobuf messages of saved dashboards. It is generated from dashboard.proto.
package dashboardpb
