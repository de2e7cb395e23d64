package slab

import (
	"math/bits"
	"sync"
	"unsafe"
)

const (
	// PageBytes is the size of the pages of a List.
	PageBytes = 8 << 10
	// A frame is one huge page of the processor.
	frameBytes    = 2 << 20
	pagesPerFrame = frameBytes / PageBytes
	// The first few frames stay in small pages, so that a node with little data takes little memory.
	smallFrames = 4
	// At most one page is kept for reuse for every so many in use.
	spareShare = 64
)

// pages hands out the pages of Lists. They are all of one size, so they fill frames without gaps, and a frame can be a huge
// page at no cost in memory. The lowest frames are filled first, and the highest are given back to the system first.
//
// Every snapshot frees a head and begins another. Keeping a few pages for that spares a page fault for each 4 KiB.
type pages struct {
	mu        sync.Mutex
	unframed  []byte
	frames    []frame
	numbers   map[uintptr]int // of the frames, by their address in frames
	firstFree int             // no frame before it has a free page
	used      int
	spare     int // free, and in memory
}

type frame struct {
	bytes []byte
	// spare has the free pages that are in memory, and absent those that are not.
	spare, absent pageSet
	huge          bool
}

type pageSet [pagesPerFrame / 64]uint64

func allPages() (s pageSet) {
	for i := range s {
		s[i] = ^uint64(0)
	}
	return s
}

func (s *pageSet) add(page int)      { s[page/64] |= 1 << (page % 64) }
func (s *pageSet) has(page int) bool { return page < pagesPerFrame && s[page/64]>>(page%64)&1 != 0 }

// pop removes the lowest page.
func (s *pageSet) pop() (page int, ok bool) {
	for i, word := range s {
		if word != 0 {
			s[i] &= word - 1
			return i*64 + bits.TrailingZeros64(word), true
		}
	}
	return 0, false
}

// take returns a page of zeros.
func (p *pages) take() unsafe.Pointer {
	page := p.choose()
	clear(page)
	return unsafe.Pointer(&page[0])
}

func (p *pages) choose() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used++
	if !offHeap {
		return make([]byte, PageBytes)
	}
	for ; ; p.firstFree++ {
		if p.firstFree == len(p.frames) {
			p.addFrame()
		}
		f := &p.frames[p.firstFree]
		// A frame that is partly in memory would be filled up by the kernel if it were advised to be huge.
		if !f.huge && p.firstFree >= smallFrames && (f.absent == pageSet{} || f.absent == allPages()) {
			f.huge = true
			adviseHuge(f.bytes, true)
			if f.absent == allPages() {
				f.spare, f.absent = f.absent, pageSet{}
				p.spare += pagesPerFrame
			}
		}
		page, ok := f.spare.pop()
		if ok {
			p.spare--
		} else {
			page, ok = f.absent.pop()
		}
		if ok {
			return f.bytes[page*PageBytes:][:PageBytes]
		}
	}
}

func (p *pages) addFrame() {
	if len(p.unframed) < frameBytes {
		region := reserve(regionBytes)
		p.unframed = region[-uintptr(unsafe.Pointer(&region[0]))%frameBytes:]
	}
	if p.numbers == nil {
		p.numbers = map[uintptr]int{}
	}
	p.numbers[uintptr(unsafe.Pointer(&p.unframed[0]))/frameBytes] = len(p.frames)
	p.frames = append(p.frames, frame{bytes: p.unframed[:frameBytes], absent: allPages()})
	p.unframed = p.unframed[frameBytes:]
}

func (p *pages) give(page unsafe.Pointer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used--
	if !offHeap {
		clear(unsafe.Slice((*byte)(page), PageBytes))
		return
	}
	number := p.numbers[uintptr(page)/frameBytes]
	p.frames[number].spare.add(int(uintptr(page) % frameBytes / PageBytes))
	p.firstFree = min(p.firstFree, number)
	p.spare++
	if p.spare <= p.used/spareShare {
		return
	}
	// Going well below the limit keeps this from being a call to the system for every page.
	for last := len(p.frames) - 1; p.spare > p.used/spareShare/2; last-- {
		p.spare -= p.frames[last].discardSpare()
	}
}

// discardSpare gives the frame's spare pages back to the system, and counts them.
func (f *frame) discardSpare() (count int) {
	if f.huge && f.spare != (pageSet{}) {
		f.huge = false
		adviseHuge(f.bytes, false)
	}
	for first, ok := f.spare.pop(); ok; first, ok = f.spare.pop() {
		f.absent.add(first)
		end := first + 1
		for ; f.spare.has(end); end++ {
			f.spare.pop()
			f.absent.add(end)
		}
		count += end - first
		discardWithin(f.bytes, first*PageBytes, end*PageBytes)
	}
	return count
}
