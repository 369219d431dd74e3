#include "results/reader/lookout.hpp"

#include <unistd.h>

#include <thread>

#include "common/format/layout.hpp"
#include "results/reader/pool_news.hpp"

namespace tp {
namespace {

constexpr Duration kLeastPause = 20ms;
constexpr Duration kMostPause = 1s;
constexpr int kQuietPerPause = 10;  // So a step is seen late by a fifth of the wait, at most.
constexpr int kSlowerWithNews = 4;
constexpr Duration kLeastBetweenLooks = 200ms;
constexpr Duration kMostBetweenLooksForARun = 30s;
constexpr Duration kMostBetweenLooks = 120s;

Instant present() { return std::chrono::steady_clock::now(); }

// It passes by the run's folder, which would spend a second request on an absence.
bool may_be_there(const Run& run, const std::string& key) {
  const Result<Buffer> head = run.store().whole_store().read(key, 0, 1);
  return head || head.error().code != Code::kNotFound;
}

}  // namespace

Lookout::Lookout() { plan_look(); }

Lookout::Lookout(Reader reader, const std::string& simulation)
    : reader_(std::move(reader)), folder_(layout::name_folder(simulation)) {
  plan_look();
}

Lookout::~Lookout() { forget_pool(); }

// A forked child shares the sockets and their poller with its parent, and must leave them alone.
void Lookout::forget_pool() {
  if (pool_process_ != getpid()) std::ignore = pool_.release();
  pool_.reset();
  pool_process_ = 0;
}

bool Lookout::wait(const Run* run, int64_t from, Duration period) {
  const Instant deadline = present() + period;
  aim_at(run, from);
  for (;;) {
    bool is_due = listen(run, std::min({deadline, next_request_, next_look_})) || present() >= next_look_;
    if (!is_due && present() >= next_request_) {
      is_due = sees_a_sign(run);
      next_request_ = present() + pause();
    }
    if (is_due) {
      index_.reset();
      plan_look();
    }
    if (is_due || present() >= deadline) return is_due;
  }
}

void Lookout::aim_at(const Run* run, int64_t from) {
  const RunId id = run != nullptr ? run->id() : RunId();
  if (id != run_ || pool_process_ != getpid()) {
    forget_pool();
    told_ = 0;
  }
  if (id != run_ || from != from_) {
    run_ = id;
    from_ = from;
    index_.reset();
    hurry();
  }
  if (run == nullptr) return;
  if (!index_)
    index_ = run->index_to_await(from)
                 .map([](StepIndex index) { return std::optional(index); })
                 .value_or(std::nullopt);
  if (run->pool() == nullptr || std::exchange(pool_process_, getpid()) != 0) return;
  try {
    pool_ = std::make_unique<PoolNews>(*run->pool(), id);
  } catch (const std::exception&) {  // The process is out of descriptors. The store will do.
    pool_.reset();
  }
}

void Lookout::hurry() {
  quiet_since_ = present();
  next_request_ = quiet_since_ + kLeastPause;
  requests_ = 0;
}

// News can be lost, as when its member is cut off from the rest of the pool.
Duration Lookout::pause() const {
  const bool has_news = pool_ && pool_->published() && pool_->published() <= index_;
  return std::clamp<Duration>((present() - quiet_since_) / kQuietPerPause, kLeastPause, kMostPause) *
         (has_news ? kSlowerWithNews : 1);
}

bool Lookout::listen(const Run* run, Instant until) {
  if (run == nullptr || !pool_) {
    std::this_thread::sleep_until(until);
    return false;
  }
  const auto is_out = [&] { return index_ && pool_->published() > std::max(*index_, told_); };
  const bool had_news = pool_->published().has_value();
  if (!is_out()) pool_->listen(until);
  const bool is_due = is_out();
  // The store may show the step a little later. And a run that has lost its members may be about to close.
  if (is_due || (had_news && !pool_->published())) hurry();
  if (is_due) told_ = pool_->published().value_or(0);
  return is_due;
}

bool Lookout::sees_a_sign(const Run* run) {
  if (run == nullptr) return have_runs_changed();
  if (!index_) return true;
  const uint64_t turn = requests_++;
  if (turn % 2 == 0) return may_be_there(*run, layout::manifest(run_, *index_));
  if (turn % 4 == 1) return may_be_there(*run, layout::closed(run_));
  if (reader_) return have_runs_changed();
  // The run may have left the store, or the awaited step be lost.
  return turn % 8 == 3 ? !run->store().check() : may_be_there(*run, layout::manifest(run_, *index_ + 1));
}

bool Lookout::have_runs_changed() {
  const Result<std::vector<StoreEntry>> entries =
      reader_ ? reader_->store().list(folder_) : std::vector<StoreEntry>();
  if (!entries) return true;
  std::vector<std::string> names(entries->size());
  std::ranges::transform(*entries, names.begin(), &StoreEntry::name);
  const bool have_changed = names_ && names != *names_;
  names_ = std::move(names);
  if (have_changed) names_changed_ = present();
  return have_changed;
}

// A run's folder is listed some time before it is a run, and a name that is used again changes no listing.
void Lookout::plan_look() {
  const Duration most = run_ == RunId() && reader_ ? kMostBetweenLooksForARun : kMostBetweenLooks;
  const Duration pause = reader_ ? (present() - names_changed_) / 2 : most;
  next_look_ = present() + std::clamp(pause, kLeastBetweenLooks, most);
}

}  // namespace tp
