package seriestable

import "math/bits"

// A Cursor follows a series' points as they are appended, to tell up to when it has no gap without reading them.
// It is the alternative to watermark.Outlook.Series, and is here to be measured against it.
type Cursor struct {
	// Through is the last point before the first gap.
	Through  int64
	interval uint32
	// beyond has a bit for each of the 32 intervals after Through whose point has come.
	beyond uint32
}

// Observe takes the timestamp of a point.
func (c *Cursor) Observe(t int64) {
	step := t - c.Through
	switch {
	case c.Through == 0:
		c.Through = t
		return
	case step <= 0:
		return
	case c.interval == 0 || step < int64(c.interval)*3/4:
		c.interval, c.beyond = uint32(min(step, 1<<31)), 0
	}
	intervals := (step + int64(c.interval)/2) / int64(c.interval)
	if intervals > 32 {
		return // The point is forgotten, so its place will look like a gap.
	}
	c.beyond |= 1 << (intervals - 1)
	if filled := bits.TrailingZeros32(^c.beyond); filled > 0 {
		c.Through = t + int64(filled-1)*int64(c.interval)
		c.beyond >>= filled
	}
}

// Watermark is the time up to which no point is missing.
func (c *Cursor) Watermark() int64 { return c.Through + int64(c.interval)*3/4 - 1 }
