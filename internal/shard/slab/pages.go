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
	// At most one page is kept for reuse for every so many in use, or with memory to spare, for every roomyShare.
	spareShare, roomyShare = 64, 3
)

// pages hands out the pages of Lists. They are all of one size, so they fill frames without gaps, and a frame can be a huge
// page at no cost in memory. The lowest frames are filled first, and the highest are given back to the system first.
//
// Every snapshot frees a head, whose pages lie a few in each frame, and begins another. Giving those back would break up
// every huge page, so they are kept for the next head if there is room. See journal/huge-pages-that-last.md.
type pages struct {
	mu        sync.Mutex
	unframed  []byte
	frames    []frame
	numbers   map[uintptr]int // of the frames, by their address in frames
	firstFree int             // no frame before it has a free page
	used      int
	spare     int // free, and in memory
	roomy     bool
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
	page, mended := p.choose()
	clear(page)
	if mended != nil {
		collapse(mended)
	}
	return unsafe.Pointer(&page[0])
}

// choose also returns a frame that is whole again, and should be made a huge page at once.
func (p *pages) choose() (_, mended []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used++
	if !offHeap {
		return make([]byte, PageBytes), nil
	}
	for ; ; p.firstFree++ {
		if p.firstFree == len(p.frames) {
			p.addFrame()
		}
		f := &p.frames[p.firstFree]
		// A frame that is partly in memory would be filled up by the kernel if it were advised to be huge.
		mayBeHuge := !f.huge && p.firstFree >= smallFrames
		if mayBeHuge && f.absent == allPages() {
			f.spare, f.absent, f.huge = f.absent, pageSet{}, true
			adviseHuge(f.bytes, true)
			p.spare += pagesPerFrame
		}
		page, ok := f.spare.pop()
		if ok {
			p.spare--
		} else if page, ok = f.absent.pop(); ok && mayBeHuge && f.absent == (pageSet{}) {
			f.huge = true
			if adviseHuge(f.bytes, true); p.roomy { // Otherwise the next snapshot would break it up again.
				mended = f.bytes
			}
		}
		if ok {
			return f.bytes[page*PageBytes:][:PageBytes], mended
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
	p.trim()
}

// KeepSpare says whether there is room for keeping more of the freed pages. Until it is called there is not.
func (p *Pool) KeepSpare(roomy bool) {
	p.pages.mu.Lock()
	defer p.pages.mu.Unlock()
	p.pages.roomy = roomy
	p.pages.trim()
}

func (p *pages) trim() {
	most := p.used / spareShare
	if p.roomy {
		most = p.used / roomyShare
	}
	if p.spare <= most {
		return
	}
	// Going well below the limit keeps this from being a call to the system for every page.
	for last := len(p.frames) - 1; p.spare > most/2; last-- {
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
