// Package alerts tests all that lies between an agent and a page by deterministic
// simulation. It consists of tests only.
//
// Each node runs the production heartbeat Sender and Proposer, Watermarks, Scheduler and notifier,
// goroutines included, and production partitions with their shards, watermarks,
// fences and rule state. Around them are models: agents that retry, a load
// balancer, the catalog, the forwarders, Alertmanager, and a log that keeps the
// promises which package logs checks of the real one, and no others.
//
// A run replays exactly because those goroutines never act on the world. They post
// requests, which the one goroutine that runs events takes in a fixed order once
// all are blocked, and it wakes them one event at a time. Time is a synctest bubble's.
package alerts
