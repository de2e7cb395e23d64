package amconfig

import (
	"context"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A time interval may name a zone, and a node may have no files for those.

	"github.com/prometheus/alertmanager/config"
	"github.com/prometheus/alertmanager/config/common"
	"github.com/prometheus/alertmanager/dispatch"
	"github.com/prometheus/alertmanager/timeinterval"

	"github.com/harborlight/tidemark/internal/model"
	"github.com/harborlight/tidemark/internal/notify/pager/match"
)

const (
	// maxFanOut bounds the integrations that one alert could reach. The notification log lists the alert for each.
	maxFanOut = 256
	// maxRoutes bounds the routing tree, and maxRouteKeyBytes the matchers on the way to one route.
	maxRoutes        = 2000
	maxRouteKeyBytes = 16 << 10
	// MaxInhibits bounds the inhibition rules. A planner keeps two bits for each of them and each alert.
	MaxInhibits = 512
	// RecordBytes is about the memory of one record in the notification log, which has one for each group and integration.
	RecordBytes = 400
	// minGroupInterval stands in for a shorter one, because each flush of a group is an entry in the log.
	minGroupInterval = time.Second
)

// A Config is a parsed configuration. It is immutable, but only one goroutine at a time may run its matchers.
type Config struct {
	Root      *Route
	Inhibits  []Inhibit
	Receivers []*Receiver
	// ResolveTimeout is how long an alert fires that is posted without an end.
	ResolveTimeout time.Duration
	// Templates are in the order in which they are to be loaded.
	Templates []TemplateFile
	// UnmatchedTemplates is the first pattern under "templates" that matches none of Templates, if there is one.
	UnmatchedTemplates string
	Secrets            Secrets

	intervals map[string][]timeinterval.TimeInterval
}

// A Route is one node of the routing tree.
type Route struct {
	dispatch.RouteOpts
	// Key is Alertmanager's name for the route, which begins each group key. ID also tells routes apart that have the same
	// matchers. Neither changes when other routes do.
	Key, ID  string
	Receiver *Receiver

	matchers  match.List
	continues bool
	children  []*Route
}

// An Inhibit mutes the alerts that match Target while one that matches Source fires, if they agree on the labels in Equal.
type Inhibit struct {
	Source, Target match.List
	Equal          []string
}

// Parse reads a document that has been accepted.
func Parse(d Document) (*Config, error) {
	match.AllowAnyName()
	loaded, err := config.Load(d.Config)
	if err != nil {
		return nil, err
	}
	if err := refuseLocalAccess(reflect.ValueOf(loaded), ""); err != nil {
		return nil, err
	}
	tree, err := parseTree(d.Config)
	if err != nil {
		return nil, err
	}
	c := &Config{ResolveTimeout: time.Duration(loaded.Global.ResolveTimeout), Secrets: secretValues(tree)}
	c.addTemplates(loaded.Templates, d.Templates)
	c.addIntervals(loaded)
	if err := c.addReceivers(loaded.Receivers); err != nil {
		return nil, err
	}
	c.noteRedirects(tree)
	if err := c.addInhibits(loaded.InhibitRules); err != nil {
		return nil, err
	}
	return c, c.addRoutes(dispatch.NewRoute(loaded.Route, nil))
}

// refuseLocalAccess returns an error for the first setting that would use the node's files, environment or credentials.
// It goes by the names of the settings, so it also covers those that a later Alertmanager adds.
func refuseLocalAccess(v reflect.Value, name string) error {
	switch {
	case !v.IsValid() || v.IsZero():
		return nil
	case strings.HasSuffix(name, "_file") || strings.HasSuffix(name, "_ref") || name == "files":
		return fmt.Errorf("%s is not allowed, since it reads from the server: give the value itself", name)
	case slices.Contains([]string{"proxy_from_environment", "sns_configs", "tracing", "event_recorder"}, name):
		return fmt.Errorf("%s is not allowed, since it uses the server's environment: leave it out", name)
	}
	var err error
	switch v.Kind() {
	case reflect.Pointer:
		err = refuseLocalAccess(v.Elem(), "")
	case reflect.Slice:
		for i := 0; i < v.Len() && err == nil; i++ {
			err = refuseLocalAccess(v.Index(i), "")
		}
	case reflect.Map:
		for values := v.MapRange(); err == nil && values.Next(); {
			err = refuseLocalAccess(values.Value(), "")
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && err == nil; i++ {
			if tag, ok := v.Type().Field(i).Tag.Lookup("yaml"); ok {
				name, _, _ := strings.Cut(tag, ",")
				err = refuseLocalAccess(v.Field(i), name)
			}
		}
	}
	return err
}

func (c *Config) addIntervals(loaded *config.Config) {
	c.intervals = map[string][]timeinterval.TimeInterval{}
	for _, named := range loaded.MuteTimeIntervals {
		c.intervals[named.Name] = named.TimeIntervals
	}
	for _, named := range loaded.TimeIntervals {
		c.intervals[named.Name] = named.TimeIntervals
	}
}

func (c *Config) addInhibits(rules []common.InhibitRule) error {
	if len(rules) > MaxInhibits {
		return fmt.Errorf("inhibit_rules: there may be %d at most", MaxInhibits)
	}
	for _, rule := range rules {
		source, err := compileRoute(config.Route{Match: rule.SourceMatch, MatchRE: rule.SourceMatchRE, Matchers: rule.SourceMatchers})
		if err != nil {
			return fmt.Errorf("inhibit_rules: %w", err)
		}
		target, err := compileRoute(config.Route{Match: rule.TargetMatch, MatchRE: rule.TargetMatchRE, Matchers: rule.TargetMatchers})
		if err != nil {
			return fmt.Errorf("inhibit_rules: %w", err)
		}
		c.Inhibits = append(c.Inhibits, Inhibit{Source: source, Target: target, Equal: rule.Equal})
	}
	return nil
}

// compileRoute joins the three ways in which matchers can be written.
func compileRoute(r config.Route) (match.List, error) {
	return match.Compile(match.FromAlertmanager(r.AllMatchers()))
}

func (c *Config) addRoutes(root *dispatch.Route) (err error) {
	routes := map[*dispatch.Route]*Route{}
	seen := map[string]int{}
	root.Walk(func(from *dispatch.Route) {
		if err != nil {
			return
		}
		r := &Route{RouteOpts: from.RouteOpts, Key: from.Key(), Receiver: c.Receiver(from.RouteOpts.Receiver), continues: from.Continue}
		r.GroupInterval = max(r.GroupInterval, minGroupInterval)
		r.MuteTimeIntervals = slices.Compact(slices.Sorted(slices.Values(r.MuteTimeIntervals)))
		r.ActiveTimeIntervals = slices.Compact(slices.Sorted(slices.Values(r.ActiveTimeIntervals)))
		id := r.Key + "\n" + r.Receiver.Name
		r.ID = fmt.Sprint(id, "\n", seen[id])
		seen[id]++
		routes[from] = r
		r.matchers, err = match.Compile(match.FromAlertmanager(from.Matchers))
		if len(routes) > maxRoutes || len(r.Key) > maxRouteKeyBytes {
			err = fmt.Errorf("there may be %d routes at most, with %d bytes of matchers on the way to each", maxRoutes, maxRouteKeyBytes)
		}
	})
	if err != nil {
		return fmt.Errorf("route: %w", err)
	}
	for from, r := range routes {
		for _, child := range from.Routes {
			r.children = append(r.children, routes[child])
		}
	}
	c.Root = routes[root]
	if n := c.Root.fanOut(); n > maxFanOut {
		return fmt.Errorf("route: one alert could reach %d integrations, and the limit is %d: use continue on fewer routes", n, maxFanOut)
	}
	return nil
}

// SharedRecordBytes is the memory of the records that the route and those below it need if each has only one group. A pager is
// always given that much, since it could not otherwise page for every alert.
func (r *Route) SharedRecordBytes() int64 {
	bytes := RecordBytes * int64(len(r.Receiver.Integrations))
	for _, child := range r.children {
		bytes += child.SharedRecordBytes()
	}
	return bytes
}

// Reach counts the integrations of the route's own receiver. A receiver without any counts as one.
func (r *Route) Reach() int { return max(1, len(r.Receiver.Integrations)) }

// fanOut is the most integrations that one alert could reach through the route.
func (r *Route) fanOut() int {
	most := r.Reach()
	passed := 0
	for _, child := range r.children {
		n := child.fanOut()
		most = max(most, passed+n)
		if child.continues {
			passed += n
		}
	}
	return most
}

// Match returns the routes that take an alert: the deepest that match, up to the first without continue. It differs from
// Alertmanager's only in that ctx can pause or stop it, as in package match.
func (r *Route) Match(ctx context.Context, ls model.Labels) (routes []*Route) {
	if !r.matchers.Accepts(ctx, ls) {
		return nil
	}
	for _, child := range r.children {
		matched := child.Match(ctx, ls)
		routes = append(routes, matched...)
		if len(matched) > 0 && !child.continues {
			break
		}
	}
	if len(routes) == 0 {
		return []*Route{r}
	}
	return routes
}

// MutedBy returns the time intervals that keep a route quiet at a time.
func (c *Config) MutedBy(r *Route, at int64) (names []string) {
	contains := func(name string) bool {
		return slices.ContainsFunc(c.intervals[name], func(i timeinterval.TimeInterval) bool { return i.ContainsTime(time.UnixMilli(at).UTC()) })
	}
	if !slices.ContainsFunc(r.ActiveTimeIntervals, contains) {
		names = slices.Clone(r.ActiveTimeIntervals)
	}
	for _, name := range r.MuteTimeIntervals {
		if contains(name) {
			names = append(names, name)
		}
	}
	return names
}

// zoneName matches every zone that the program has. A machine's files have more names, such as posix/UTC and localtime.
var zoneName = regexp.MustCompile(`^[A-Z][^/]*(/[A-Z][^/]*)*$`)

// checkZones refuses a zone that this node has found in its machine's files. The node that leads the pager may have none.
func (c *Config) checkZones() error {
	for _, intervals := range c.intervals {
		for _, interval := range intervals {
			if zone := interval.Location; zone != nil && !zoneName.MatchString(zone.String()) {
				return fmt.Errorf("the location %.100q is known only on some machines; give a name such as Europe/Berlin", zone.String())
			}
		}
	}
	return nil
}
