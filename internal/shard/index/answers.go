package index

import "github.com/zeebo/xxh3"

// A Keeper also keeps answers that cannot become wrong, such as what a search has found in a file that never changes. They
// share the budget of the view's tenant with its selections, and come and go as those do.

// A Question names such an answer.
type Question keptKey

// Question returns the one that some bytes stand for.
func (v View) Question(text []byte) Question {
	return Question{v.ix, xxh3.Hash128Seed(text, ^v.ix.seed)}
}

// Recall returns the answer if it is kept. If not, it says whether the caller is to work it out for Remember.
func (k *Keeper) Recall(q Question) (answer []byte, isKept, isWanted bool) {
	kept, isWanted := k.use(keptKey(q))
	if kept == nil {
		return nil, false, isWanted
	}
	return kept.answer, true, false
}

// NoteAnswer says that an answer of about so many bytes would have saved some work.
func (k *Keeper) NoteAnswer(q Question, bytes int) { k.see(keptKey(q), bytesPerEntry+bytes) }

// NoteTooLarge says that an answer is not to be worked out again for a while.
func (k *Keeper) NoteTooLarge(q Question) { k.see(keptKey(q), int(k.budget)) }

// Remember keeps an answer if there is room. Nobody may change it afterwards.
func (k *Keeper) Remember(q Question, answer []byte) {
	fresh := &Kept{answer: answer, bytes: int64(bytesPerEntry + cap(answer))}
	k.mu.Lock()
	hasRoom := k.hasRoom(q.ix, int(fresh.bytes))
	if hasRoom {
		k.account(q.ix, fresh.bytes)
	}
	k.mu.Unlock()
	if hasRoom {
		k.replace(keptKey(q), fresh)
	} else {
		k.see(keptKey(q), int(fresh.bytes))
	}
}
