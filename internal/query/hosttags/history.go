package hosttags

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/harborlight/tidemark/internal/model"
)

// An Announcement is one point of model.HostInfoMetric, and the labels of its series.
type Announcement struct {
	At   int64
	Info model.Labels
}

// AllKeys stands for every key, in a list of them.
const AllKeys = "__all__"

func tagsIn(info model.Labels, keys []string) (tags model.Labels) {
	for name, value := range info.All() {
		if key, isTag := strings.CutPrefix(string(name), model.HostTagPrefix); isTag && (slices.Contains(keys, key) || slices.Contains(keys, AllKeys)) {
			tags = model.AppendLabel(tags, key, string(value))
		}
	}
	return tags
}

// A History has each host's announcements.
type History map[string][]Announcement

// Sort puts them in order, which the other methods need.
func (h History) Sort() {
	for _, all := range h {
		slices.SortFunc(all, func(a, b Announcement) int {
			if a.At != b.At {
				return cmp.Compare(a.At, b.At)
			}
			return a.Info.Compare(b.Info)
		})
	}
}

// Table returns the tags of some keys from minT to maxT. It needs all the announcements within Reach of that range, which
// are those of h and then the later ones.
func (h History) Table(later History, keys []string, minT, maxT int64) Table {
	t := make(Table, max(len(h), len(later)))
	for host, all := range h {
		t.add(host, append(slices.Clip(all), later[host]...), keys, minT, maxT)
	}
	for host, all := range later {
		if h[host] == nil {
			t.add(host, all, keys, minT, maxT)
		}
	}
	return t
}

// Settles reports whether the history, whatever came before it, says which tags a host has from some time on.
func (h History) Settles(host string, from int64) bool {
	return len(h[host]) > 0 && h[host][0].At <= from
}

// Then returns a history that has the later one too, and of its own only what can matter from some time on.
func (h History) Then(later History, from int64) History {
	both := make(History, len(h))
	for host, all := range h {
		for len(all) > 1 && all[1].At <= from {
			all = all[1:]
		}
		if len(all) > 1 || all[0].At >= from {
			both[host] = slices.Clip(all)
		}
	}
	for host, all := range later {
		both[host] = append(both[host], all...)
	}
	return both
}

// Until returns the announcements up to a time, without the repeats that change no Table.
func (h History) Until(until int64) (part History, bytes int64) {
	const bytesPerHost, bytesPerAnnouncement = 96, 64
	part = History{}
	for host, all := range h {
		var kept []Announcement
		for _, a := range all {
			n := len(kept)
			switch {
			case a.At > until:
			case n >= 2 && a.At-kept[n-2].At <= Reach && string(a.Info) == string(kept[n-1].Info) && string(a.Info) == string(kept[n-2].Info):
				kept[n-1] = a
			default:
				kept = append(kept, a)
				bytes += int64(bytesPerAnnouncement + len(a.Info))
			}
		}
		if kept != nil {
			part[strings.Clone(host)] = kept
			bytes += int64(bytesPerHost + len(host))
		}
	}
	return part, bytes
}

// A Kept is the older part of a tenant's History. It is immutable.
type Kept struct {
	History
	// From and Until bound the times that it covers. It was read at Time, by the partitions' clocks.
	From, Until, Time int64
	Bytes             int64
	// UnreadableUntil, unless it is 0, says that the Kept has nothing, since that part could not be read. It is by the monotonic clock.
	UnreadableUntil time.Duration
}

// A Key says whose a Kept is, and under which settings it was read.
type Key struct {
	Tenant     string
	Generation uint64
	Retention  time.Duration
	ShardSize  int
}

// A Cache has a Kept for the tenants that have lately joined tags. It is safe for concurrent use.
type Cache struct {
	mu   sync.Mutex
	kept *simplelru.LRU[Key, *Kept]
	room int64
}

// NewCache returns a Cache that holds so many bytes at most.
func NewCache(bytes int64) *Cache {
	c := &Cache{room: bytes}
	c.kept, _ = simplelru.NewLRU(math.MaxInt, func(_ Key, k *Kept) { c.room += k.Bytes }) // It fails only for a size below one.
	return c
}

// Get returns nil if nothing is kept.
func (c *Cache) Get(key Key) *Kept {
	c.mu.Lock()
	defer c.mu.Unlock()
	k, _ := c.kept.Get(key)
	return k
}

// Put replaces what is kept for a key.
func (c *Cache) Put(key Key, k *Kept) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.kept.Remove(key)
	c.kept.Add(key, k)
	for c.room -= k.Bytes; c.room < 0; {
		c.kept.RemoveOldest()
	}
}
