#include "rank/client/line.hpp"

namespace tp {

Line::Line(Loop& loop, Network& pool, Seeds seeds, std::optional<SharedUplink> shared)
    : loop_(loop), pool_(pool), seeds_(std::move(seeds)), shared_(std::move(shared)) {
  if (!shared_) return;
  shared_rpc_ = std::make_unique<Rpc>(loop_, *shared_->network);
  listen_to(*shared_rpc_);
}

void Line::listen_to(Rpc& rpc) {
  rpc.serve<Fetch>(Access::kAnyKey,
                   [this](const Fetch& fetch, const Caller& /*caller*/) { on_fetch(fetch); });
  rpc.serve<Shrink>(Access::kAnyKey,
                    [this](const Shrink& shrink, const Caller& /*caller*/) { on_shrink(shrink); });
  rpc.serve<Beat>(Access::kAnyKey, [this, &rpc](const Beat& beat, const Caller& caller) {
    if (beat.wants_answer) rpc.tell(caller.link(), Awake{});
    if (&rpc == shared_rpc_.get()) {
      beats_every_ = beat.every;
      lacks_cores_ = beat.lacks_cores;
    }
    on_beat(beat);
  });
}

// An uplink that worked and has died is started again at once. One that never answered is left for a while.
bool Line::falls_back() {
  if (shared_link_ != 0 && !shared_rpc_->is_open(shared_link_)) {
    if (!has_answered_) private_until_ = loop_.now() + kMemory;
    shared_link_ = 0;
    is_first_link_ = false;
  }
  return shared_ && loop_.now() < private_until_;
}

Line::End Line::connect() {
  const bool is_private = !shared_ || falls_back();
  if (is_private && !private_) {
    private_ = std::make_unique<Private>(loop_, pool_, seeds_);
    listen_to(private_->rpc);
  } else if (!is_private && shared_link_ == 0) {
    shared_link_ = shared_rpc_->open(shared_->start());
    attached_.clear();
    beats_every_ = 1;
    has_answered_ = false;
  }
  return is_private ? End{&private_->rpc, private_->link} : End{shared_rpc_.get(), shared_link_};
}

Line::End Line::attach(const Declaration& run) {
  const End end = connect();
  if ((end.rpc == shared_rpc_.get() ? attached_ : private_->attached).insert(run.id).second)
    end.rpc->tell(end.link, Attach{run});
  return end;
}

void Line::return_buffers() const {
  if (shared_link_ != 0) shared_->network->copy_backlog(shared_link_);
}

std::shared_ptr<void> Line::watched_call() {
  if (calls_.use_count() == 1) waits_since_ = loop_.now();
  if (!watch_ || watch_->running() == 0) watch_.emplace().spawn(watch());
  return calls_;
}

Instant Line::silent_since() const {
  return std::max(loop_.now() - shared_rpc_->silence(shared_link_), waits_since_);
}

// How much longer the shared uplink may be silent.
Duration Line::patience_left() const {
  const Duration limit = is_first_link_ && !has_answered_ ? kIdleTime : kMostLate;  // It may be starting.
  if (calls_.use_count() == 1 || !shared_rpc_->is_open(shared_link_)) return limit;
  return limit - (loop_.now() - std::max(silent_since(), excused_));
}

// An uplink for each rank would leave a crowded machine even less. So an uplink may be silent until this
// rank's turn has passed. And while it waits for a core, its silence counts in its CPU time, from
// `first_look` on.
bool Line::is_only_busy(std::optional<Duration>& first_look) const {
  const ProcessState uplink = shared_->look(has_answered_);
  if (beats_every_ > 1 && !uplink.is_stopped && loop_.now() - silent_since() < beats_every_ * kMostLate)
    return true;
  if (!first_look) first_look = uplink.cpu_time;
  return uplink.is_runnable && uplink.cpu_time - *first_look < kBeat;
}

// It looks twice, so a rank that was itself held up does not blame the uplink.
Task<> Line::watch() {
  std::optional<Duration> first_look;  // In this silence.
  for (Duration left = kMostLate - kLongestHold; left > 0ms;) {
    co_await sleep(loop_, left);
    if (patience_left() <= kLongestHold) co_await sleep(loop_, kLongestHold);
    if (patience_left() > 0ms) {
      first_look.reset();
    } else if (is_only_busy(first_look)) {
      excused_ = loop_.now();
    } else {
      first_look.reset();
      has_answered_ = false;
      shared_rpc_->close(shared_link_);
    }
    left = calls_.use_count() == 1 ? 0ms : std::max(patience_left() - kLongestHold, kRetryPause);
  }
}

}  // namespace tp
