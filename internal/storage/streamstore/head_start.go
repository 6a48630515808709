package streamstore

import (
	"slices"

	"meridian.example/meridian/internal/base/memory"
	"meridian.example/meridian/internal/storage/block"
)

// headStarts are trainers that follow a backlog as it comes in, before their last training blocks have. They get most blocks
// while those are still decoded, and leave little to do once the model is needed (journal/overlap.md). They take only accounts,
// so none has the tables of habits. Any may be dropped, since a model is the same however it was trained.
//
// The lock of the store's training guards them.
type headStarts struct {
	share *memory.Share
	jobs  []*trainingJob // at most one for each stream, with no model yet
}

// take removes the stream's job, and gives it if it is for that epoch.
func (h *headStarts) take(v *state, e block.Epoch) *trainingJob {
	i := slices.IndexFunc(h.jobs, func(j *trainingJob) bool { return j.stream == v.stream && j.epoch.ID <= e.ID })
	if i < 0 {
		return nil
	}
	j := h.jobs[i]
	if h.keep(slices.Delete(h.jobs, i, i+1)); j.epoch != e || j.format != v.formats.of(e.TrainTo-1) {
		return nil
	}
	return j
}

func (h *headStarts) keep(jobs []*trainingJob) {
	h.jobs = jobs
	h.share.Hold(int64(len(jobs)) * block.AccountsTrainerBytes)
}

// advance feeds a few blocks to the job whose last training block is nearest, and reports whether any job had blocks to take.
func (h *headStarts) advance(streams []*stream) (worked bool, err error) {
	for h.share.Over() {
		h.keep(slices.Delete(h.jobs, len(h.jobs)-1, len(h.jobs)))
	}
	for _, st := range streams {
		if !slices.ContainsFunc(h.jobs, func(j *trainingJob) bool { return j.stream == st }) {
			h.begin(st.now.Load())
		}
	}
	var next *trainingJob
	var at *state
	for _, j := range h.jobs {
		v := j.stream.now.Load()
		if j.canFollow(v) && (next == nil || j.epoch.TrainTo+at.wholeBlocks() < next.epoch.TrainTo+v.wholeBlocks()) {
			next, at = j, v
		}
	}
	for i := uint64(0); next != nil && i < inBackground.blocks && next.canFollow(at) && err == nil; i++ {
		err = next.feedNext(at, 1, new(int))
	}
	if err != nil {
		h.keep(nil)
	}
	return next != nil, err
}

// begin starts on the first model that nobody has begun, if a backlog is bringing that model's training blocks.
func (h *headStarts) begin(v *state) {
	held := v.wholeBlocks()
	if held == 0 {
		return
	}
	e := block.EpochOf(block.EpochOf(held).End)
	if _, begun := v.models.survey(e.ID); begun {
		e = block.EpochOf(e.End)
	}
	// Only Offer caches blocks packed, and only those that came whole and coded.
	if newest, _ := v.store.decoded.peek(v.key(held - 1)); newest.packed == nil || held <= e.TrainFrom || held >= e.TrainTo {
		return
	}
	if h.share.Take(block.AccountsTrainerBytes) {
		h.keep(append(h.jobs, v.newTrainingJob(e)))
	}
}

func (j *trainingJob) canFollow(v *state) bool {
	return j.next < v.wholeBlocks() && j.trainer.NeedsOnlyAccounts()
}
