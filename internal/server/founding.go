package server

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/harborlight/tidemark/internal/api"
	"github.com/harborlight/tidemark/internal/api/access"
	"github.com/harborlight/tidemark/internal/api/adminapi"
	"github.com/harborlight/tidemark/internal/api/rest"
	"github.com/harborlight/tidemark/internal/backup"
	"github.com/harborlight/tidemark/internal/cluster/balancer"
	"github.com/harborlight/tidemark/internal/cluster/bootstrap"
	"github.com/harborlight/tidemark/internal/cluster/catalog"
)

// findCluster returns the catalog that is on the disk, or else that of the cluster which the node joins or founds.
func (n *node) findCluster(ctx context.Context, saved *catalog.Snapshot) (catalog.Snapshot, error) {
	if saved != nil {
		if err := n.checkFolder(ctx, *saved); err != nil {
			return catalog.Snapshot{}, err
		}
	}
	cfg := n.bootstrapConfig(saved)
	n.bootstrapper = bootstrap.New(cfg)
	routes := []rest.Route{adminapi.InitRoute(n.bootstrapper, n.lacksAlertmanager())}
	n.front.SetInit(n.handler(routes, access.NewAuthorizer(n.cfg.AdminToken, nil, n.env.clock)))

	if saved != nil {
		if _, member := saved.Members[n.self.ID]; member {
			return n.verifyCatalog(ctx, *saved)
		}
	}
	if saved == nil && !cfg.FoundsItself {
		n.cfg.Logger.Info("this node has no cluster yet; it waits for a member that --join names, or for tidemark init")
	}
	return n.bootstrapper.Join(ctx)
}

func (n *node) bootstrapConfig(saved *catalog.Snapshot) bootstrap.Config {
	flags := bootstrap.Flags{
		Seeds: slices.Clip(n.cfg.Join), Partitions: n.cfg.Partitions, Replicas: n.cfg.Replicas,
		LacksExternalURL: n.lacksExternalURL(),
	}
	// A node that has given up its identity can also rejoin through the members that its disk remembers.
	if saved != nil && saved.Members[n.self.ID].ID == 0 {
		for _, id := range saved.Placements[catalog.Group].Holders() {
			flags.Seeds = append(flags.Seeds, saved.Members[id].Peer)
		}
	}
	discarded := n.dir.HasDiscarded()
	var clustersInBucket func(context.Context) ([]string, error)
	if n.bucket != nil {
		clustersInBucket = func(ctx context.Context) ([]string, error) { return backup.ClustersIn(ctx, n.bucket) }
	}
	return bootstrap.Config{
		MayHaveGrown: n.mayHaveGrown(saved), ClustersInBucket: clustersInBucket, Former: n.former(),
		FoundsItself: saved == nil && !discarded && n.cfg.foundsItself(n.self.Peer),
		Network:      n.network, Self: n.self, Flags: flags, ClusterID: n.cfg.ClusterID,
		ExpectsNobody: n.cfg.Expect == 1, ProofOfGrowth: n.proofOfGrowth(saved),
		Saved: saved, Discarded: discarded, Lost: n.lost, Save: n.saveCatalog, Logger: n.cfg.Logger,
		InitialCluster: func(members []catalog.Member) (catalog.InitialCluster, error) {
			initial, err := balancer.InitialCluster(members, n.cfg.Partitions, n.cfg.Replicas)
			initial.TenantPartitions = n.env.tenantPartitions
			return initial, err
		},
	}
}

// verifyCatalog returns the catalog that a member should go by, given the one on its disk.
func (n *node) verifyCatalog(ctx context.Context, saved catalog.Snapshot) (catalog.Snapshot, error) {
	n.saved.next = saved.Version + 1
	snapshot, err := n.bootstrapper.Verify(ctx, saved)
	if err != nil {
		return catalog.Snapshot{}, err
	}
	return snapshot, n.saveCatalog(snapshot)
}

// checkFolder returns an error if the data folder is not this node's to run on.
func (n *node) checkFolder(ctx context.Context, saved catalog.Snapshot) error {
	if id := saved.InitialCluster.Cluster.ID; n.cfg.ClusterID != 0 && id != n.cfg.ClusterID {
		return fmt.Errorf("%s belongs to cluster %016x, but --cluster-id is %016x; check that flag and --data",
			n.cfg.Data, id, n.cfg.ClusterID)
	}
	was, member := saved.Members[n.self.ID]
	if member && was.Peer != n.self.Peer && bootstrap.RunsAt(ctx, n.network, was.ID, was.Peer) {
		return fmt.Errorf("%s is a copy of the folder of node %s, which runs at %s; "+
			"to run a copy of a cluster, give all its nodes another --cluster-secret", n.cfg.Data, was.ID, was.Peer)
	}
	return n.checkMembersFlags(saved)
}

// serveClients opens the node to clients, until ctx ends or its disk turns out to be from before the cluster grew.
func (n *node) serveClients(ctx context.Context) error {
	defer n.front.SetBackend(nil)
	handler := n.handler(n.routes, n.authorizer)
	n.front.SetBackend(&api.Backend{
		Node: n.self.ID.String(), Handler: handler, Lane: n.lane, Ready: n.ready, Admits: n.admitsWrites, Weight: n.weightForClients,
	})
	n.opened.Store(true)
	return n.bootstrapper.Watch(ctx)
}

// keepDisk puts aside a disk from before the cluster grew, so that the node rejoins as a new one. Nothing on such a
// disk can prove that it has taken no write since, so only the operator deletes it.
func (p *process) keepDisk(d *bootstrap.Displaced) error {
	folder, err := p.dir.Keep(d.Mine)
	if err != nil {
		return err
	}
	p.cfg.Logger.Warn("rejoining as a new node, and keeping this disk's data; see TidemarkOldDiskKept in the runbook",
		"folder", filepath.Join(p.cfg.Data, folder), "why", d)
	return p.dir.SaveCatalog(d.Theirs)
}

// mayHaveForgotten reports whether an unknown token may be valid all the same, because this disk may be older than
// the token. That applies only to a node that is alone, since any other can ask the catalog's leader.
func (n *node) mayHaveForgotten(tokenID string) bool {
	_, known := n.catalog.Token(tokenID)
	return !known && n.alone() && !n.catalog.Revoked(tokenID)
}

func (n *node) alone() bool { return len(n.catalog.Members()) == 1 }

// clusterID returns the cluster's ID as --cluster-id takes it.
func (n *node) clusterID() string { return fmt.Sprintf("%016x", n.catalog.Cluster().ID) }

// lacksExternalURL reports whether senders on other machines may use a load balancer that the node cannot watch.
func (n *node) lacksExternalURL() bool {
	return !n.isOnLoopback() && n.cfg.ExternalURL == "" && !n.cfg.NoBalancer
}

func (n *node) lacksAlertmanager() bool { return !n.isOnLoopback() && len(n.cfg.Alertmanagers) == 0 }

func (n *node) isOnLoopback() bool { return loopback(n.cfg.Listen) && loopback(n.self.Peer) }

// warnOfMissingFlags tells the operator of flags whose lack would show only in an outage.
func (n *node) warnOfMissingFlags(ctx context.Context) error {
	if n.lacksExternalURL() {
		n.cfg.Logger.Warn("this node " + bootstrap.NoExternalURL)
	}
	for n.cfg.ClusterID == 0 && ctx.Err() == nil {
		changed := n.catalog.Changed()
		if members := len(n.catalog.Members()); members > 1 && 2*len(n.cfg.Join) <= members {
			n.cfg.Logger.Warn("--join names no majority of the members, so after the loss of its disk this node "+
				"might not find its cluster; give it --cluster-id", "cluster", n.clusterID())
			break
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return nil
}
