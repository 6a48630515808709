package streamstore

import (
	"math"
	"sync"

	"meridian.example/meridian/internal/base/entry"
	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/storage/block"
)

// training finishes a store's models one at a time, since a trainer with habits takes up to 45 MB.
//
// Decoding its blocks never has to train another model, and so never takes this lock: a block is
// coded with a model only once that model exists, and a model leaves memory only once it is on disk.
type training struct {
	sync.Mutex
	ahead *trainingJob // what Maintain is part of the way through, if anything
	// share is the trainer's memory, and trained that of the models that are not on disk yet.
	share, trained *memory.Share
	headStarts     headStarts
}

// largestModel is one with habits. One without takes under 2 MB (journal/byte-bounds.md).
const largestModel = 8 << 20

// trainingJob is a model that is being trained.
type trainingJob struct {
	stream  *stream
	epoch   block.Epoch
	format  block.Format
	model   *model
	trainer *block.Trainer
	next    uint64 // the block to feed it
}

func (v *state) newTrainingJob(e block.Epoch) *trainingJob {
	f := v.formats.of(e.TrainTo - 1)
	return &trainingJob{stream: v.stream, epoch: e, format: f, trainer: f.NewTrainer(e), next: e.TrainFrom}
}

// jobFor gives the job that will finish a model, whose training blocks are all held.
func (v *state) jobFor(m *model, e block.Epoch) *trainingJob {
	j := v.store.training.headStarts.take(v, e)
	if j == nil {
		j = v.newTrainingJob(e)
	}
	j.model = m
	return j
}

// pace is how much one call feeds a trainer, and how many blocks it decodes side by side.
type pace struct {
	blocks, width uint64
	bytes         int // decoded
}

var (
	// Maintain feeds a few blocks at a time, since training a whole model held up the sealing of Home's
	// stream (journal/storage.md). It leaves the other threads to statements and to Offer.
	inBackground = pace{blocks: 32, width: 1, bytes: 32 * blockBytes}
	inAHurry     = pace{blocks: math.MaxUint32, width: scanWidth, bytes: math.MaxInt}
)

// feed gives the trainer its next blocks. After the last block it finishes the model.
func (j *trainingJob) feed(v *state, p pace) error {
	for end := min(j.next+p.blocks, j.epoch.TrainTo); j.next < end && p.bytes > 0; {
		v.store.training.share.Hold(j.trainer.MostBytes())
		if err := j.feedNext(v, min(p.width, end-j.next), &p.bytes); err != nil {
			return err
		}
	}
	if j.next == j.epoch.TrainTo {
		j.model.ready.Store(j.trainer.Model())
		v.store.training.share.Hold(0)
	}
	return nil
}

// feedNext gives the trainer one block's accounts, or else the entries of so many blocks, whose size it takes off bytes.
func (j *trainingJob) feedNext(v *state, blocks uint64, bytes *int) error {
	if fed, err := j.feedAccounts(v); fed || err != nil {
		return err
	}
	return v.scan(blockRange(j.next, j.next+blocks), func(_ uint64, entries []entry.Entry) bool {
		j.trainer.Add(entries)
		j.next, *bytes = j.next+1, *bytes-sizeOf(entries)
		return true
	})
}

// feedAccounts gives the trainer the next block's accounts, if those are all that it needs and the block is packed or encoded.
func (j *trainingJob) feedAccounts(v *state) (fed bool, _ error) {
	if !j.trainer.NeedsOnlyAccounts() {
		return false, nil
	}
	if v.peekPacked(j.next, j.trainer.AddPacked) {
		j.next++
		return true, nil
	}
	s := getScratch()
	defer s.release()
	p, err := v.coded(j.next, &s.bytes)
	if err != nil || p.Data == nil {
		return false, err
	}
	j.next++
	_, err = decodeStored(v, func(t *block.Trainer, p block.Piece, m *block.Model) (*block.Trainer, error) {
		return t, t.AddAccounts(p.Data, m)
	}, j.trainer, p)
	return true, err
}

// feedAhead carries on with the model that Maintain began.
func (t *training) feedAhead(p pace) error {
	j := t.ahead
	err := j.feed(j.stream.now.Load(), p)
	if err != nil || j.model.ready.Load() != nil {
		t.ahead = nil
	}
	return err
}

// trainNow trains a model that is needed at once. It first finishes the one that Maintain began.
func (v *state) trainNow(m *model, e block.Epoch) error {
	t := &v.store.training
	t.Lock()
	defer t.Unlock()
	if t.ahead != nil && m.ready.Load() == nil {
		if err := t.feedAhead(inAHurry); err != nil {
			return err
		}
	}
	if m.ready.Load() != nil {
		return nil
	}
	return v.jobFor(m, e).feed(v, inAHurry)
}

// trainAhead does a little training, and reports whether there was any to do.
func (s *Store) trainAhead() (worked bool, err error) {
	t := &s.training
	if !t.TryLock() { // another goroutine needs a model now, and sealing must not wait for that
		return false, nil
	}
	defer t.Unlock()
	if t.ahead == nil {
		if t.ahead = s.mostUrgent(); t.ahead == nil {
			return t.headStarts.advance(s.all())
		}
	}
	return true, t.feedAhead(inBackground)
}

// mostUrgent begins the model that will be needed first, among those that can be trained and that
// nobody has begun. It begins none while too many wait for their epochs.
func (s *Store) mostUrgent() *trainingJob {
	var best *state
	var epoch block.Epoch
	waiting := 0
	for _, st := range s.all() {
		v := st.now.Load()
		e := block.EpochOf(block.EpochOf(v.wholeBlocks()).End)
		bytes, begun := st.models.survey(e.ID)
		if waiting += bytes; v.count >= s.trainAt(st.id, e) && !begun && (best == nil || e.First-v.wholeBlocks() < epoch.First-best.wholeBlocks()) {
			best, epoch = v, e
		}
	}
	trained := s.training.trained
	if trained.Hold(int64(waiting)); best == nil || trained.Held()+largestModel > trained.Limit() {
		return nil
	}
	m, _ := best.modelSlot(epoch.ID)
	return best.jobFor(m, epoch)
}

// trainAt is the length of a stream at which training for an epoch begins. Young streams all
// reach their first epochs at about the same time. So that they don't all train at once, each
// is delayed by up to half the distance between its last training block and the epoch's start,
// and each outpost takes them in a different order.
func (s *Store) trainAt(stream entry.Outpost, e block.Epoch) entry.Number {
	const youngBlocks = 256
	at, streams := e.TrainTo*block.Size, uint64(len(s.all()))
	if e.First <= youngBlocks {
		at += (e.First - e.TrainTo) * block.Size / 2 * (uint64(stream+s.home) % streams) / streams
	}
	return entry.Number(at)
}
