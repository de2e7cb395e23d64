package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/tidemark/internal/tenant"
)

// A Baseline says what a tenant's settings, rule groups, pager and dashboards were at one version of some cluster's
// catalog. The tenant has gone on from there, by a recovery or a restore. So a later restore can tell what is merely older
// than its backup from what somebody has edited since.
type Baseline struct {
	Cluster uint64 `json:"cluster"`
	Version uint64 `json:"version"`
	// Began is that of the backup, if there was one. Two backups of one version can differ in their dashboards.
	Began int64 `json:"began,omitempty"`
	// Since is this catalog's version when it went on from that.
	Since uint64 `json:"since,omitempty"`
	Sums  Sums   `json:"sums,omitempty"`
	// Loading, from cluster version 12, has the items that restores which have not ended may have stored since.
	Loading []Loading `json:"loading,omitempty"`
	// Inherited says that it is the template's, so no restore has left it for this tenant.
	Inherited bool `json:"inherited,omitempty"`
	// Earlier are the baselines that later recoveries have replaced, the newest first. Each recovery leaps over versions
	// that the catalog never had, so a backup's being older than the last one does not say that the catalog has seen it.
	Earlier []Baseline `json:"earlier,omitempty"`
}

// Loading has some items of the backup that Began at a time.
type Loading struct {
	Began int64 `json:"began"`
	Sums  Sums  `json:"sums"`
}

// mostEarlierBaselines is how many more recoveries may come between a recovery and its restore.
const mostEarlierBaselines = 8

// BaselineAt returns the baseline by which to judge a backup of a version of this very catalog.
func (s Snapshot) BaselineAt(id string, version uint64) (_ Baseline, known bool) {
	base, known := s.latestBaseline(id)
	for _, earlier := range base.Earlier {
		if version < earlier.Since {
			base = earlier
		}
	}
	return base, known
}

// BaselineFrom returns the baseline that a tenant's last restore from some cluster has left, whatever recoveries followed.
func (s Snapshot) BaselineFrom(id string, cluster uint64) (_ Baseline, known bool) {
	latest := s.Baselines[id]
	for _, base := range append([]Baseline{latest}, latest.Earlier...) {
		if base.Cluster == cluster && base.Began != 0 && !base.Inherited && s.Tenants[id].Generation <= base.Since {
			return base, true
		}
	}
	return Baseline{}, false
}

// latestBaseline gives a tenant that a revived catalog lacked the template's, without any item.
func (s Snapshot) latestBaseline(id string) (_ Baseline, known bool) {
	if base, known := s.Baselines[id]; known {
		return base, true
	}
	base, known := s.Baselines[tenant.Template]
	base.Sums, base.Loading, base.Inherited, base.Earlier = nil, nil, true, slices.Clone(base.Earlier)
	for i := range base.Earlier {
		base.Earlier[i].Sums, base.Earlier[i].Inherited = nil, true
	}
	return base, known
}

// Sums has a hash of each of a tenant's items.
type Sums map[Item]uint64

// An Item names one thing of a tenant that people edit. The name is stored, and is also shown to them.
type Item string

// PagerItem is the configuration of a tenant's pager.
const PagerItem Item = "the pager"

// SettingItem is a setting that a tenant has as its own.
func SettingItem(name string) Item { return Item("the setting " + name) }

// IsSetting reports whether it is a SettingItem.
func (i Item) IsSetting() bool { return strings.HasPrefix(string(i), string(SettingItem(""))) }

// DashboardItem is one of its dashboards.
func DashboardItem(id string) Item { return Item(fmt.Sprintf("the dashboard %q", id)) }

// GroupItem is one of its rule groups.
func GroupItem(g *RuleGroup) Item {
	return Item(fmt.Sprintf("the rule group %q in namespace %q", g.Name, g.Namespace))
}

// SumsOfSettings returns the sums of some overrides.
func SumsOfSettings(o tenant.Overrides) Sums {
	sums := Sums{}
	for name, value := range o {
		compact, _ := json.Marshal(value) // It has been decoded.
		sums[SettingItem(name)] = xxh3.Hash(compact)
	}
	return sums
}

// SumsOf returns those of all that the catalog has of a tenant, or of tenant.Template.
func (s Snapshot) SumsOf(id string) Sums {
	if id == tenant.Template {
		return SumsOfSettings(s.Template)
	}
	sums := SumsOfSettings(s.Tenants[id].Overrides)
	for _, g := range s.RuleGroups[id] {
		sums[GroupItem(g)] = xxh3.Hash(g.YAML.Bytes())
	}
	if pager := s.Pagers[id]; pager != nil {
		sums[PagerItem] = xxh3.Hash(pager.Config)
	}
	return sums
}

// baselinesAtRestart returns those of a catalog that goes on from s at another version.
func (s Snapshot) baselinesAtRestart(since uint64) map[string]Baseline {
	baselines := map[string]Baseline{}
	for _, id := range append(slices.Collect(maps.Keys(s.Tenants)), tenant.Template) {
		base := Baseline{Cluster: s.InitialCluster.Cluster.ID, Version: s.Version, Since: since, Sums: s.SumsOf(id)}
		if last, known := s.latestBaseline(id); known {
			base.Earlier = append([]Baseline{last}, last.Earlier[:min(len(last.Earlier), mostEarlierBaselines-1)]...)
			base.Earlier[0].Earlier = nil
		}
		baselines[id] = base
	}
	return baselines
}

// SetBaseline says that a restore has finished, or has loaded the settings of, a tenant or tenant.Template.
type SetBaseline struct {
	Tenant   string   `json:"tenant"`
	Baseline Baseline `json:"baseline"`
}

func (s *state) setBaseline(c SetBaseline) error {
	if _, exists := s.Tenants[c.Tenant]; !exists && c.Tenant != tenant.Template {
		return invalid("there is no tenant %s", c.Tenant)
	}
	if s.Baselines == nil {
		s.Baselines = map[string]Baseline{}
	}
	replaced, _ := s.latestBaseline(c.Tenant)
	c.Baseline.Since, c.Baseline.Earlier = s.Version, replaced.Earlier
	s.Baselines[c.Tenant] = c.Baseline
	return nil
}
